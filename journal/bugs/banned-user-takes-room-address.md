# A banned moderator took the room's address

- **Found by** the newcomer tester.
- **How it showed.** She deleted the alias that she had added, and created a room with it. `weft user import` then joined new staff to her room.
- **Cause.** The creator of an alias could delete it for ever.
- **Fix.** That right ends with a kick or a ban, and needs a moderator's level while the room lists the alias. An application service keeps it in its exclusive namespace.
- **Test.** `DirectoryTest.creatorCannotDeleteAnAliasThatTheRoomListsOrAfterARemoval`.
- **Cost.** A member without that level cannot delete their own alias while the room lists it.

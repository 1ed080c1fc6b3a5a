# A banned user read the topic of a private room in the directory

- **Found by** the newcomer tester.
- **How it showed.** A moderator published an invite-only room and was banned. `/publicRooms` showed its later topics to everybody, and the creator, on another server, could not unlist it.
- **Cause.** An entry described the room's current state whatever its join rule.
- **Fix.** The directory describes only rooms that anybody may join or read, as `/hierarchy` does.
- **Test.** `DirectoryTest.directoryDescribesOnlyOpenRooms`.
- **Cost.** A published invite-only room is no longer listed.

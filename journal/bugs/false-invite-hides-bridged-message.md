# A false invite hid a message from a bridge

- **Found by** a reading of the code; a test confirmed it.
- **How it showed.** A server invited a bridge's user under the event ID of a message that had yet to arrive. The bridge never got that message.
- **Cause.** An event of a room's log was skipped if the service had acknowledged a remote invite with its ID, which the peer chooses.
- **Fix.** Only an invite of the same user to the same room is skipped. The room and the user are also part of an invite's transaction ID.
- **Test.** `ApplicationServiceTest.inviteWithTheIdOfAMessageDoesNotHideThatMessage`.
- **Cost.** None.

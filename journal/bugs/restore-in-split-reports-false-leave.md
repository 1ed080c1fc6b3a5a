# A restored server in a split reported a false leave and a short room list

- **Found by** the tester of documented caveats.
- **How it showed.** The room's other server was unreachable. `/sync` put the room in `leave`, and `/joined_rooms` omitted it, although a replica had returned the user's list of rooms.
- **Cause.** That list did not say which rooms were joined, so the server waited for no unreachable server.
- **Fix.** Each member event of a local user sets or clears a mark in the list. While a marked join is missing and can return, the `leave` waits and `/joined_rooms` gets 503.
- **Test.** `IncompleteLogTest.lostJoinIsNeitherReportedAsALeaveNorOmittedFromTheList`.
- **Cost.** One replicated write for each join and leave. A destroyed room stays listed for up to 7 days. An initial `/sync` still omits the room, because the user must be able to send in the others, and so does `/joined_rooms` while no replica has returned the list.

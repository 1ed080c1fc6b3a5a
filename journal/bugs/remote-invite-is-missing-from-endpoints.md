# Another server's invite was missing from `/event` and `/hierarchy`

- **Found by** a test of failure handling.
- **How it showed.** An app that was pushed the invite's ID got 404 for it, and a space omitted the room.
- **Cause.** Both endpoints knew only stored rooms.
- **Fix.** They fall back to the invite's stripped state.
- **Test.** `RemoteInviteTest`.
- **Cost.** The event has the present time as its timestamp, and the room has no children or member count.

# A repeated import joined a kicked user to a room's replacement (OPS-6)

- **Found by** the restore tester.
- **How it showed.** After an upgrade of a public room, the import undid a kick.
- **Cause.** It read only the new room's state, and an upgrade copies no leave.
- **Fix.** The newest room of the chain that names the user decides.
- **Test.** `RepeatedImportTest.kickedUserIsNotJoinedToTheReplacementRoom`.
- **Cost.** None.

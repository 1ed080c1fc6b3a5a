# A corrected import did not join its users

- **Found by** the tester of public bug reports.
- **How it showed.** After a mistyped alias was corrected, the repeated import printed only "already exists", and the user was in no room.
- **Cause.** A row's joins ran only after its account had been created in the same run.
- **Fix.** Existing accounts are joined too. An import sets `allow_rejoin` to false, so it returns nobody who has left or was kicked.
- **Test.** `UserImportTest.correctedImportJoinsOnlyUsersWhoHaveNotLeft`.
- **Cost.** None.

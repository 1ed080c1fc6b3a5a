# A repeated header row became an account with a known password

- **Found by** the tester of public bug reports.
- **How it showed.** `weft user import` of two sheets in one file created `@username` with the password `Password`, and exited with 0.
- **Cause.** Every row after the first header was a person, and each was checked only as its account was created.
- **Fix.** An equal header is skipped. The command validates all rows with the server, and creates nothing if one is invalid, repeats a username, is a different header,
  may be a title or a total, or has a cell that a spreadsheet writes for a failed formula or a long number. A lost leading zero cannot be detected.
- **Test.** `UserImportTest.repeatedHeaderIsNoAccount` and `oneDoubtfulRowPreventsEveryAccount`. The invalid username of `badRowsAreNamedAndChangeNoExistingAccount` moved to the latter.
- **Cost.** One more request for each row. A file with an invalid row no longer creates its other accounts.

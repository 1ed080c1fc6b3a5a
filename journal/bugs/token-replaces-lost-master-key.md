# An access token alone replaced a lost cross-signing key

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, an upload of a master key needed no password, and won the merge.
- **Cause.** The absent row counted as a first upload.
- **Fix.** The upload needs the password while the row can return.
- **Test.** `LostSettingsTest.accessTokenAloneReplacesNoLostMasterKey`.
- **Cost.** Until the log is complete, a real first upload needs the password too.

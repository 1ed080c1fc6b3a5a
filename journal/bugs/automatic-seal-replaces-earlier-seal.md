# An automatic seal replaced an earlier seal by hand

- **Found by** the moderation tester.
- **How it showed.** A moderator sealed a user between the last arrival and the verdict. A provisional seal replaced that one, and was lifted 30 s later.
- **Cause.** The policy asked whether the suspect event was void, but it lay in the past of the moderator's seal.
- **Fix.** No seal is written while one in force would cover the event. A seal or lift that waits for permission to send is dropped if another event of its key arrives meanwhile.
- **Test.** `AutoSealTest.sealByHandBeforeTheVerdictIsNotReplaced`.
- **Cost.** None.

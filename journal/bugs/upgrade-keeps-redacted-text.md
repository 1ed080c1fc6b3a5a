# A redacted text stayed in the new room

- **Found by** the rooms tester.
- **How it showed.** An author without the redact level redacted a topic after the upgrader had left. The copy kept the text.
- **Cause.** The author's redaction of the copy was accepted but had no effect, and counted as done.
- **Fix.** Only a user whose redaction takes effect repeats it.
- **Test.** `UpgradeCopyTest.moderatorRepeatsTheRedactionOfAnAuthorWhoMayNotRedactTheCopy`.
- **Cost.** None.

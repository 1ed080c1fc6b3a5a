# An upgrade showed the redacted text of a power levels event again

- **Found by** the core tester.
- **How it showed.** The text was in the closing levels and in the replacement's first ones.
- **Cause.** Servers built their levels from the stored content.
- **Fix.** They keep only the levels and other integers, so a later redaction has nothing to reach either.
- **Test.** `UpgradeCopyTest.upgradeRepeatsNoRedactedTextOfTheLevels`.
- **Cost.** An upgrade drops a client's other properties of the levels.

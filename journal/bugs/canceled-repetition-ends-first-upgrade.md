# A canceled second upgrade ended the first one

- **Found by** the heal tester.
- **How it showed.** In a split, an administrator withdrew an upgrade and repeated it while being demoted. After the heal the old room had no link, and its alias moved back.
- **Cause.** The second upgrade redacts the withdrawn tombstone for servers of 0.4.0. That redaction needs only the redact level, so it outlasted the canceled withdrawal, and counted as an end of the upgrade.
- **Fix.** The redaction of a tombstone that was already replaced decides nothing. [The tombstone is repeated](restored-tombstone-stays-redacted.md) for clients.
- **Test.** `UpgradeOldRoomTest.canceledRepetitionOfAnUpgradeKeepsTheFirstOne`.
- **Cost.** None.

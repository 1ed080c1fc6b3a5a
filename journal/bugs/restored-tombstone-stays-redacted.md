# A tombstone that a heal restored stayed redacted

- **Found by** the heal tester.
- **How it showed.** A heal canceled the withdrawal and the repetition of an upgrade. The first upgrade held, but clients saw no link, and servers of 0.4.0 took it for ended.
- **Cause.** The repetition redacts the first tombstone for servers of 0.4.0. That needs only the redact level, so it outlasts the canceled withdrawal.
- **Fix.** A server with a member who may upgrade sends the tombstone again. It is not repeated after any other redaction, so a moderator cannot start a loop.
- **Test.** `RepeatedUpgradeTest.canceledSecondUpgradeKeepsTheFirstUpgrade` and `repeatedTombstoneCanBeWithdrawn`.
- **Cost.** One state event. It competes with a concurrent withdrawal as any setting does.

# A server of 0.4.0 revived a withdrawn upgrade

- **Found by** the core tester.
- **How it showed.** An upgrade was withdrawn and repeated. A server of 0.4.0 with an administrator closed the second replacement in favor of the first.
- **Cause.** That release takes each tombstone of a room that was not yet replaced for a concurrent upgrade, unless it is redacted.
- **Fix.** An upgrade first redacts the room's earlier tombstones, and so does a tombstone that a client sends itself.
- **Test.** `UpgradeOldRoomTest.repeatedUpgradeShowsNoLinkToTheWithdrawnRoom` and `repeatedManualUpgradeShowsNoLinkToTheWithdrawnRoom`.
- **Cost.** One redaction for each ended upgrade. It does not cover a second upgrade on 0.4.0, or by a user who may not redact.

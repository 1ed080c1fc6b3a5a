# Text in the form of an exclusion cannot be redacted

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the upgrade fixes. Open. A regression of the refusal to redact the records of an upgrade.
- **How it shows.** A moderator on a server of 0.4.0 or a hostile one writes an `org.dunmore.weft.tombstone_exclusion` whose user IDs spell a text, even in a room without an upgrade. A redaction of it gets 403. By the code, a hostile server can do the same with a receipt's mark.
- **Cause.** `UpgradeRecords.isRecord` tests only the form of the content.
- **Why it is open.** No fix was attempted. The same test decides which stored redactions lead to an erasure, also for events that a server holds without their room's state.
- **Test.** `UpgradeExclusionTest.exclusionInARoomWithoutAnUpgradeCanBeRedacted` is expected to fail.

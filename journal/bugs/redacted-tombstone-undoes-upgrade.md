# A moderator undid an upgrade by redacting its tombstone

- **Found by** the rooms tester.
- **How it showed.** The alias and the directory entry returned to the closed room, and copies stopped. Any moderator could also overwrite the substitute of a tombstone.
- **Cause.** The link was read from the redacted content of the current event.
- **Fix.** Only the redaction or the overwrite of a user who may upgrade ends the link. Each followed link is stored in the server log, so that it outlasts an erasure.
- **Test.** `UpgradeLinkTest.moderatorWhoRedactsTheTombstoneEndsNoUpgrade`, `moderatorWhoOverwritesTheSubstituteEndsNoUpgrade` and `linkOutlastsTheErasureOfItsTombstone`.
- **Cost.** A replicated row for each tombstone. Clients still show the tombstone redacted.

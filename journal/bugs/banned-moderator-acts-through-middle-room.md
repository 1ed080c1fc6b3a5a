# A moderator who is banned in the first and last room moderates through the middle one

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. **Open.**
- **How it shows.** A room is upgraded twice. The owner leaves the middle room, and bans or demotes a moderator in the first. The last room gets the copy, but the middle one does not, if no other member there outranks the moderator. The moderator bans a user in the middle room, and the last room copies that. A ban or demotion in the last room itself refuses such changes.
- **Cause.** A change that follows the upgrade binds a later room's writes only through its copy in that room (`EntryMerger.bindsWithoutCopy`). `CopySource` counts only users' decisions against a sender, so it ignores the copy in the last room.
- **Not fixed.** Letting that copy refuse was considered, and not implemented. No event orders the two originals, so the verdict would depend on the order of their copies: a server that receives both at once could lift a ban that the moderator had made long before. It was such a reading of copies that caused [an earlier bug](later-copy-changes-verdict.md).
- **Test.** `UpgradeLaterCopyTest.bannedModeratorBansNobodyThroughTheMiddleRoom`, expected to fail.

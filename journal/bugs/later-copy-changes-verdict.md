# A later demotion or ban of a moderator lifted that moderator's earlier ban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the core, on real servers, in three forms.
- **How it showed.** In a room that stemmed from an upgrade and was upgraded again, a moderator's ban was undone once that moderator was demoted. A user's own demotion there was copied and undone without end. A moderator who had rejoined a replacement lost their earlier bans when banned in the old room, and a return to a replaced room revived a refused ban.
- **Cause.** `CopySource` read the sender's level and membership from the replacement's current state, which later copies change. Its fallback knew only the levels that a user had written in the old room, and no membership that a user had written in the replacement.
- **Fix.** The fallback also takes the level that first levels or copies gave, which `SenderRights` checks, and the default level. A membership that a user decided in the replacement counts as it was before the copy or receipt. Reading all from that state was rejected: it has the copies of grants that are refused later.
- **Test.** `UpgradeLaterCopyTest`.
- **Cost.** None measured. The number of copies of a level still has no limit.

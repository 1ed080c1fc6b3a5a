# A heal in two steps omitted a ban that was live again

Found by independent testing of the ranked replay; version 12 loses the ban too. One heal canceled a moderator's ban by a demotion, and the next canceled that demotion. The ban stayed out of the state
until some later merge had inputs that differed in its key.

**Cause.** Both inputs of the second heal mapped the key to the old join, and such a key kept its event.

**Fix.** A key is fixed only if the inputs also agree on which of its events are canceled. `StateStore.findUnconflictedEvent` has the same condition, because it decides a message's verdict without a resolution.
An independent fuzzer showed a second cause: a replacement could be an event that had lost, or was canceled, before the canceled auth event was written. An old fork that brought it into the region then canceled a join. Replacements now skip those.

**Tried.** Seeds on which a banned user's forks change the state, of 100,000, and on which a harmless fork does, of 60,000:

| Fixed keys | Banned | Harmless |
|---|---|---|
| As above | 3 | 6 |
| None if the inputs' canceled sets differ | 1 | 5 |
| None | 0 | 3 |

With either of the last two, a member's old forks would force a resolution for each honest message and each check of a peer's rights, so they were rejected. The rest is in [../revocation-replay.md](../revocation-replay.md#rare-failures).

**Cost.** A lookup in an unresolved frontier whose inputs have different canceled sets lists that difference.

**Tests.** `RankedMergeTest.banReturnsWhenTheDemotionOfItsSenderIsCanceledInALaterHeal`, two in `LostLevelsTest`, and `ForkPropertyTest.stateOmitsNoLiveEventThatFollowsTheEventOfItsKey`,
which failed on 21 of 50,000 seeds and now on none of 100,000 (from seed 1,000,000). `RevocationProperty` had exempted the ban, because its sender is concurrently demoted.

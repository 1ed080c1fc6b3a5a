# Level edits in a chain of 30 rooms stall the server

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the tester of the upgrade fixes.
- **How it shows.** Two users edit levels in each room of a long chain, and another user's sends in an unrelated room take seconds.
- **Cause.** One task checks a write's right through all rooms of the chain, and each key and job starts without cached verdicts.
- **Attempt.** The order of the rooms and the acceptance of a write are computed once, and a scan shares its verdicts. In single runs, the longest send took 2.3 s and 1.4 s after a restart, against 7.3 s and 6.2 s before the first two of these, on a busier machine. The script permits 2 s.
- **Fix.** The keys of a run share their verdicts, and a step that has checked four writes continues in a later task.
- **Cost.** An event in one of the rooms discards the verdicts, so the budget doubles after each 32 restarts. Otherwise frequent events could postpone a ban without end. A user who keeps sending in such a chain can thus still lengthen a task. Doubling at each restart was tried, and the chain's own tombstones were enough to undo the gain.
- **Test.** `UpgradeRevocationTest.levelEditsInAChainOfUpgradesDelayNoOtherTask`.

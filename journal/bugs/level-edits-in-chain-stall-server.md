# Level edits in a chain of 30 rooms stall the server (open)

- **Found by** the tester of the upgrade fixes.
- **How it shows.** Two users edit levels in each room of a long chain, and another user's sends in an unrelated room take seconds.
- **Cause.** One task checks a write's right through all rooms of the chain, and each key and job starts without cached verdicts.
- **Attempt.** The order of the rooms and the acceptance of a write are computed once, and a scan shares its verdicts. In single runs, the longest send took 2.3 s and 1.4 s after a restart, against 7.3 s and 6.2 s before the first two of these, on a busier machine. The script permits 2 s.
- **What is left.** A check must yield between the rooms of a chain, or keep its verdicts across keys.
- **Test.** `UpgradeRevocationTest.levelEditsInAChainOfUpgradesDelayNoOtherTask`, expected to fail.

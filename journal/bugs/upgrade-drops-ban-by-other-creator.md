# Another creator's ban of an administrator was not copied

- **Found by** the rooms tester.
- **How it showed.** The administrator stayed in the new room with level 100.
- **Cause.** The level 100 that the upgrade gave the former creator counted as a demotion.
- **Fix.** A creator of the old room ranks as one until a user sets their level.
- **Test.** `UpgradeMergeTest.formerCreatorOutranksAnAdministrator`.
- **Cost.** To end that rank, set the level in the new room.

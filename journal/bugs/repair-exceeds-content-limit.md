# A repair does not fit beside power levels of the maximum size

**Open.** From the documented limits of [repairs](../../docs/spec/resolution.md#repairs). If the current levels are within about 400 bytes of 64 KiB, a dropped demotion is not repeated, and the log says `cannot repair`.

**Cause.** A repair copies the levels, and adds a marker of 256 bytes and a label.

**Considered, and not built.**

- Omitting the label leaves the marker, so it only narrows the range.
- Without the marker the repair is a revocation of its own. The limit of 32 repairs would no longer end a series, and it would cancel the changes of a reinstated user.
- Dropping unknown properties passes the test, which pads one. It deletes users' data, and does nothing for a long list of users.
- A lower limit in the client API refuses valid levels, and does not bind stored levels or other releases.

**Test.** `RepairAfterHealTest.repairsADemotionIfTheLevelsHaveTheMaximumSize`, expected to fail.

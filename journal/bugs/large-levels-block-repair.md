# A lost demotion was not repeated in large power levels

- **Found by** a reading of the code.
- **How it showed.** With power levels within about 400 bytes of the content limit, the log said `cannot repair`, and the target kept their level.
- **Cause.** A repair copies the current content, and adds a marker of 256 bytes and a label.
- **Fix.** A repair that would be too large has only its remnant: the marker and the levels.
- **Test.** `RepairAfterHealTest.repairsADemotionIfTheLevelsHaveTheMaximumSize`.
- **Cost.** Such a repair drops the properties that no rule reads. The replaced event still has them.
- **Open.** Levels that are within 256 bytes of the limit by themselves, about 2,000 users. A repair without the marker would count as a new revocation, so that repairs would have no bound.

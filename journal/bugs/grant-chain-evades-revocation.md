# A long chain of grants evaded a revocation across an upgrade

- **Found by** the tester of the upgrade fixes.
- **How it showed.** Two accomplices of a concurrently banned administrator passed the level to each other 40 times, and the last one kept it.
- **Cause.** The check of a right accepted whatever was more than 32 grants deep.
- **Fix.** At that depth it decides the deeper write first, and then repeats the check.
- **Test.** `UpgradeRevocationTest.longChainOfGrantsEvadesNoRevocation`.
- **Cost.** The time of one check grows with the chain.

# A canceled ban of a demotion's sender prevented the demotion's repair

- **Found by** independent testing of the core, on two honest servers.
- **How it showed.** The sender stayed joined with their level, the target was a moderator again, and no log warned.
- **Cause.** `LocalRevocation.computeValues` returned nothing for any concurrent revocation of the sender, effective or not.
- **Fix.** Only an effective one prevents the repair. [The related case](canceled-ban-approves-redaction.md) stays open.
- **Test.** `CanceledBanMergeTest.demotionIsRepeatedIfTheBanOfItsSenderIsCanceled`.
- **Cost.** None. A repair is an ordinary event, so earlier releases accept it.

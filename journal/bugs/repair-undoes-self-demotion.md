# A repair promoted a user again who had stepped down

**Found by** independent testing of the core, after a restart on a healed network.

**Cause.** An overwritten grant is restored at every pass unless a revocation lies outside its past. Self-demotions, changes of `users_default` and automatic seals are no
revocations, so the grant stayed due. A grant under a canceled promotion likewise became due once its sender was promoted.

**Fix.** Every event that lowers the target ends the grant, unless it is a repair. A grant whose promotion chain is revoked is never restored.

**Test.** `RepairAfterHealTest`. `RevocationRepairPropertyTest` ended at the heal. It now goes on with changes and restarts, which no repair may reverse.

**Cost.** None.

# A banned administrator's canceled promotion lifted a lost demotion

**Found by** an independent review of the fixes for repairs, with four sides. It was a regression of the fix for [a repeated old kick](canceled-lift-repeats-old-kick.md).

**Cause.** Every lift in the current lineage counted. A canceled promotion stays there if another server's repair has replaced it, also after its withdrawal.
A lift by a user whom the banned administrator had promoted counted too, in or outside the lineage.

**Fix.** A lift with a revoked sender or promotion chain counts only if it is in the lineage, no repair has kept it there, and none has withdrawn it. This covers unbans, invites and lifts of seals.

A repair also removed an entry that equals `users_default` when it withdrew or restored a promotion or applied a lift, so that a later default changed the user's level. It now follows the event whose value it repeats.

**Test.** `CanceledLiftTest`, in both room versions. `RevocationRepairPropertyTest` and the checker's `revocation_lost` accepted every lift, and now exclude canceled ones.
The earlier fix had also made that test and `invalid_repair` accept a withdrawal for any contested promotion of the sender. Both now require the chain for the needed level,
and a revocation in the past of the repair and outside that of the grant (`checker/test/repairs.test.js`).

**Cost.** A lift whose sender concurrently lost an unrelated level does not count once a repair has copied it (`CanceledLiftTest.copiedLiftCountsIfItsSendersDemotionPermitsIt`, expected to fail).
To count the lift whenever the demotion's levels permit it did not help: the repair's server still withdraws a copied grant for any effective revocation of its sender. That rule, and the checker's copy of it, would have to judge levels too.

# A test of leaves raced with the choice of replicas

- **Found by** CI: `RestoreAccessTest.leaveWaitsForNoServerOutsideTheRoom` timed out once on a busy machine.
- **Cause.** The test stops east, which is in neither room, a fraction of a second after its start. If north has chosen it as a replica by then, it may hold events of the room that has no other server. The leave then waits for the server log, as [the manual](../../docs/reference/recovery.md) says.
- **Fix.** The test was wrong. Three other servers become the replicas first, so east is never one. Its assertion and timeout are unchanged, and it passes with a pause before east's stop.

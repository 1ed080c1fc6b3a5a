# A test of leaves raced with the choice of replicas

- **Found by** CI: `RestoreAccessTest.leaveWaitsForNoServerOutsideTheRoom` timed out once on a busy machine.
- **Cause.** The test stops east, which is in neither room, a fraction of a second after its start. If north has chosen it as a replica by then, it may hold events of the room that has no other server. The leave then waits for the server log, as [the manual](../../docs/reference/recovery.md) says.
- **Fix.** The test was wrong. Three other servers become the replicas first, so east is never one, and they are restarted to dial north. Its assertion and timeout are unchanged. With a pause of 4 s before east's stop, the old test failed at 0aa6b867 too.

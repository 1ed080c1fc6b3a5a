# A tip on an empty state leaks later history

Found by an independent review of the fix for [departed servers](invitees-of-departed-creator-never-meet.md). An invitee's late decline, written on the copy of a room that had been empty, became a second tip.
The next server's join cited both tips, and the banned former last server received all history since its departure.

**Cause.** A join counted as reopening if the state after any one parent was empty, but the grant covered the past of all parents. `RemovalRule` had the same rule.

**Fix.** Only the last servers of the state before the join get it. They may read all of that past by that state. The parent rule was not needed for convergence in `RandomDepartureTest`.

**Test.** `DepartedServerTest.lateDeclineOnTheEmptyStateGivesTheLastServerNoLaterHistory`. `ReadRightsChecker` now accepts only a user's own join of an empty state as reopening, and reads `m.federate`.

**Cost.** A server that is a last server only in its own branch is no longer told of a join that merges that branch.

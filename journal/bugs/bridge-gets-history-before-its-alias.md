# A bridge's right was judged when it was sent an event

- **Found by** the connector tester.
- **How it showed.** A bridge that joined a room and added its alias got the hidden history. A deleted or moved alias dropped its backlog. So did a restart after a canceled join, and a user's leave lost the other side of a split.
- **Cause.** `EventSelector` used the present aliases, the users of the present state, and the latest join of one of them.
- **Fix.** `AliasRanges` stores the ranges of the log in which an alias matched, and a range stays open after an upgrade. Members and their joins come from all member events of the log.
- **Test.** `ApplicationServiceTest.aliasGivesOnlyTheEventsThatArriveWhileItExists`, `laggingServiceGetsTheOtherSideOfASplitAfterItsUserHasLeft` and `backlogOutlastsARestartAfterAMergeHasCanceledTheJoin`.
- **Cost.** One row for each service and aliased room. After a wipe or a rebuild, an alias covers every event that the service has not acknowledged.

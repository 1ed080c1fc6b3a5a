# A bridge's right was guessed from the order of member events

- **Found by** the tester of [the previous fix](banned-bridge-gets-split-events.md), on real servers.
- **How it showed.** A bridge whose join a heal had canceled got a third side's later messages. One whose user's ban, or second invite, had lost its merge missed that side's messages if the user left later. The previous fix had caused the case of the ban.
- **Cause.** `EventSelector` knew no end of a join without a member event, and took every member event for one unless the user was still joined.
- **Fix.** A bridge gets what its user can read since their join. Beyond that, it gets only what arrived before anything that may have ended the join: a removal, or for a dropped join any concurrent power event.
- **Tests.** `ApplicationServiceTest.serviceGetsNoEventOfAThirdSideAfterAMergeHasCanceledTheJoin`, `laggingServiceGetsTheMessagesThatFollowAnInviteWhichLostItsMerge`.
- **Cost.** 8 bytes for each power event of a bridged room. A lagging bridge whose join is dropped misses what arrived after a concurrent power event that was not the cause.
- **Open (CLIENT-62).** "Arrived before" is the order of this disk's log. A wipe, a restore or a rebuild returns the room in a peer's order, so a bridge gets messages that were withheld after a concurrent ban, or a lagging one misses those that preceded a concurrent kick. The second case is a cost of the previous fix. The remedy is a replicated row with the chains' heads at each removal, as `AliasRanges` has for aliases. That is a new table, and was not tried. `restoreGivesAServiceNoEventThatArrivedAfterTheBanOfItsUser` is expected to fail.

Release 0.6.0 [stores the membership](../bridge-periods.md), which closed the open cases.

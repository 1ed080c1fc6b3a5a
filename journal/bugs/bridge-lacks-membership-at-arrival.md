# A bridge gets or misses messages between two concurrent removals of its user

- **Found by** the tester of [an earlier fix](bridge-guesses-membership-at-arrival.md), on real servers. The fixer found the loss, and showed it only in a test.
- **How it shows.** If both sides of a split remove a bridged user, the bridge gets the messages that precede the winning removal, although they arrived after the other one. Its user can read them too. If a heal cancels a ban, and a kick follows that is concurrent with a third side's messages, a lagging bridge misses those, although they arrived while its user was joined. Its user cannot read them after the kick.
- **Cause.** The resolved membership at an event's arrival is not stored. For an event that is concurrent with an earlier removal, `EventSelector` follows what the user can read now.
- **Open.** Both histories have a removal that lost its merge, then a message, then a concurrent removal. A rule on member events alone that withholds the first message, or delivers the second, widens the other fault. The remedy is the replicated row that CLIENT-62 needs, written at each change of the resolved membership. That is a new table, and was not tried.
- **Tests.** `ApplicationServiceTest.secondRemovalGivesAServiceNoEventThatArrivesAfterTheFirst` and `laggingServiceGetsTheMessagesBetweenACanceledBanAndAConcurrentKick` are expected to fail.

Release 0.6.0 [stores the membership](../bridge-periods.md), which closed the open cases.

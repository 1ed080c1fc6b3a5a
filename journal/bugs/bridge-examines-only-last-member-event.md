# A bridge's right depended on its user's last member event alone

- **Found by** the tester of [the previous fix](bridge-guesses-membership-at-arrival.md), on real servers. The fixer found the case of the canceled rejoin.
- **How it showed.** A third server's old invite arrived after the ban of a bridged user, and the bridge then got the split's messages and files. A rejoin that a heal had canceled hid a leave in the same way. A lagging bridge lost the messages that followed a canceled ban if its user later left and joined again, which [an earlier fix](banned-bridge-gets-split-events.md) had caused.
- **Cause.** `EventSelector` tested only the last member event to arrive before a message, and looked past a canceled removal only within the user's latest join.
- **Fix.** It tests every member event since the last join that survived its merges. For each earlier join that survived, it accepts the causal past of the event that ended it, from the join's position on.
- **Tests.** `ApplicationServiceTest.lateInviteGivesAServiceNoEventThatArrivesAfterTheBanOfItsUser`, `canceledRejoinGivesAServiceNoEventThatArrivesAfterTheLeaveOfItsUser`, `laggingServiceGetsTheMessagesThatFollowACanceledBanAfterARejoin`.
- **Cost.** More member events can withhold a message, so the [open loss](bridge-lacks-membership-at-arrival.md) of a lagging bridge covers more histories.

# A leave was dropped while a merge had canceled the user's rejoin (CLIENT-18)

- **Found by** the record tester.
- **How it showed.** The leave got 200, and a later heal joined the user again.
- **Cause.** A leave was stored for later only after a kick or ban. Here the state showed the user's own earlier leave; after a canceled first join it shows nothing.
- **Fix.** It is stored unless the user's own leave follows all their joins and invites.
- **Test.** `ReturningMembershipTest.leaveAfterACanceledRejoinHolds`.
- **Cost.** None.

# A room for the members of a space admitted none of them (CLIENT-26)

- **Found by** the newcomer tester.
- **How it showed.** The creation got 200, and each join 403.
- **Cause.** The authorization rules treat `restricted` as `invite`, because an event has one signature.
- **Fix.** A client's `restricted` or `knock_restricted` gets 403 with that reason. An upgrade still copies a stored one.
- **Test.** `SpecConformanceTest.restrictedJoinRuleIsRefusedOrAdmitsAMemberOfTheSpace`.
- **Cost.** None.

# A new server showed messages that had expired on all members

- **Found by** the tester of documented caveats.
- **How it showed.** After a join, the messages of a departed origin were readable for a whole lifetime.
- **Cause.** A lifetime starts at the arrival, and only an origin erases.
- **Fix.** Before a join, the server [asks members](../retention.md#what-expired-in-another-log) what has expired. A wiped server and a join by a bundle do not ask.
- **Test.** `ExpiryPositionTest.newServerHidesAMessageThatHasExpiredOnAllMembers`, `newServerHidesOnlyWhatHasExpiredOnAMemberUntilThePolicyEnds`.
- **Cost.** One round trip, or at most 10 s, for a server's first join of a room with a policy. A new pull subject and feature.

# A new server showed messages that had expired on all members

- **Found by** the tester of documented caveats.
- **How it showed.** After a join, the messages of a departed origin were readable for a whole lifetime.
- **Cause.** A lifetime starts at the arrival, and only an origin erases.
- **Fix.** Before a join, the server [asks members](../retention.md#what-expired-in-another-log) what has expired. A [bundle](bundle-join-shows-expired-messages.md) carries the answer. A wiped server, the twin, must not: it would hide what it had missed in a split. It keeps its own expiry in its server log.
- **Test.** `ExpiryPositionTest.newServerHidesAMessageThatHasExpiredOnAllMembers`, `newServerHidesOnlyWhatHasExpiredOnAMemberUntilThePolicyEnds`, `lossOfTheDiskShowsNoExpiredMessageAndHidesNoMissedOne`.
- **Cost.** One round trip, or at most 10 s, for a server's first join of a room with a policy. A new pull subject and feature. A replicated row for each room with a policy, written at most every 5 s.

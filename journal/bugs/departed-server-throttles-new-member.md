# A departed server throttles a member that joined in a split

Found by independent testing of the clients. A server left in a split in which another joined. After the heal it throttled the new member again and again, and its user's rejoin got 502.

**Cause.** A member rightly withholds what it announced before it learned of the leave. `Subscription` excused that only for members in its own state, which never shows a later join.

**Fix.** A server that has written in a room and is not joined excuses any peer, and forgets the announcement. The source of a join is judged as before.

**Test.** `UnknownMemberTest`.

**Cost.** An announcement by a stranger costs a departed server up to four subscriptions, as a member's does, without a suspension.

# An expired registration token works after a clock reset

Found by independent testing of the operator's tools. After a boot at 1970, an expired token created an account.

**Cause.** A negative age counted as young, and expired tokens were kept.

**Fix.** A token's age is the greater of the wall clock's and the counted uptime. An expired token is deleted when it is presented, or by a sweep each minute. A token is refused while the clock is over 5 minutes before its creation.
`ClockMonitor` now keeps its samples relative to the monotonic clock, so `weft doctor` follows a correction at once; that has no test.

**Test.** `ClockStepTest`. **Cost.** One write a minute for each valid token. Downtime that the clock does not show cannot be counted.

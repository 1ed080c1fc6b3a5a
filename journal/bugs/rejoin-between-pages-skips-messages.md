# A rejoin between two pages of /sync loses messages

Found by independent testing of the clients, from a record's `K15_page_skips_event`; the narrower range for former members introduced it. A page for a kicked user omitted a message that was concurrent with the kick.
The user joined again before the last page, and the client continued behind that message with `limited: false`.

**Cause.** Only a client that had reached the `leave` section was told of the gap.

**Fix.** The cursor records the end of the readable range under which it passed an unreadable event. When that end changes, through a rejoin, a canceled kick or another departure, the next page is limited.
Sending the omitted events instead would need a second cursor in the token.

**Test.** `RejoinBetweenPagesTest`. **Cost.** A few bytes in such a token; earlier tokens stay valid.

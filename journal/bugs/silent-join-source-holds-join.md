# A source that sends nothing holds a join for minutes

From the recorded bugs. A join whose only source accepted each subscription and sent no event had no response for over four minutes.

**Cause.** The limit of 256 s without an event is meant for the largest pack on a slow link, but it also applied when no byte arrived.

**Fix.** A join fails after 100 s without an event, plus the time that the received bytes take at 8 kbit/s ([at first 256](slow-join-times-out.md)). A trickle earns next to nothing.

**Tests.** `HostileJoinSourceTest.joinFailsWithinTwoMinutesIfNoSourceSendsAnEvent`. `joinReturnsToANamedServerThatHasBecomeReachable` required such a join to be waiting after 150 s, and now heals after 70 s.

**Cost.** A join gets 502 if an honest source delays it for 100 s. A join that waited behind a silent source used to survive a cut of 100 to 256 s to its named server, and now fails, and succeeds when it is repeated (`joinReturnsToANamedServerAfterACutOf150Seconds`, expected to fail; `joinThatFailedInALongCutSucceedsWhenItIsRepeated`).
A longer limit while a named server is unreachable would let a silent source hold every join that names one dead server.
A hostile source that sends 8 kbit/s still gets the longer limit, since only a whole pack can be checked (`FalseDelayTest.joinFailsWithinTwoMinutesIfItsSourceSendsAnEndlessPack`, expected to fail).

## Attempts at the two open tests

**The endless pack.** Limiting the extension for received bytes to 10 s passes that test, and fails 9 of the 12 cases of `SlowJoinTest`: its honest sources send less than the hostile one, and no event for over two minutes.
A check of the pack's header was not built, since a hostile source can copy a valid one.

**The cut of 150 s.** A limit of 256 s while a likely source is unreachable passes that test, `SlowJoinTest` and the other tests of hostile sources. It was not kept: it is only a longer timeout, and brings this bug back for every join that names a dead server.
Without the hostile source, the same join fails after 15 to 50 s.

## `Busy`

Two suspicions were tested with `FalseDelayTest`, and neither is a bug. A source can claim a delay of 24 days, but that spares it only its suspension: delivery and a heal pass it within 15 s at every rank.
A join ignores `Busy`, so it turns to the next source after 8 s. It returns to a delayed source, and succeeds after a delay of 45 s.

# A join behind a heal failed if a named server lacked the room

**Found by** independent testing of the join and path fixes, on real servers. The [wait behind a heal](join-times-out-behind-heal.md) did not apply if a second named, connected server had answered *unknown room*.

**Cause.** Each attempt then lasted at most 32 s, so that the refusing server could be asked again, and no attempt was repeated after 256 s.

**Fix.** The limit of 32 s ends after five attempts, which take at most 120 s. The refusing server is asked again when a longer attempt fails.

**Tests.** `SlowJoinTest.joinWaitsBehindAHealAlthoughANamedServerLacksTheRoom`; `FalseDelayTest.joinAsksARefusingServerAgainAfterAnEndlessPack`. Without a heal, rooms of 2,000 and 6,000 long messages at 32 kbit/s did not show the bug.

**Cost.** After those attempts, a named server that has received the room is asked only when the source's attempt ends. A hostile source that keeps sending can extend that to 256 s, plus 15 minutes of other rooms' packs. Such a join used to fail after 256 s.

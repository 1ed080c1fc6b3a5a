# A join over 32 kbit/s failed while its source was sending

Found by independent testing of the fixes; a regression of [the timeout for silent sources](silent-join-source-holds-join.md). The join got 502 "no server is reachable" after 105 s, in the middle of a pack that a relay cannot divide.

**Cause.** Received bytes extended the timeout only by their time at 256 kbit/s. Each doubling of the source's own timeout also discarded the partial pack, although there was no other server to try.

**Fix.** Bytes count at 8 kbit/s, also for the next waiting join. The only candidate keeps its stream while it sends, for up to 256 s without an event. A join that gives up within a pack names the slow source.

**Test.** `SlowJoinTest`.

**Cost.** A hostile source holds a join for the longer limit with 8 kbit/s.

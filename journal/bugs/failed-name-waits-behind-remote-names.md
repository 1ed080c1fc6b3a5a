# A host name that has failed once waits behind all unreachable names

Found by independent testing of the link and seal fixes.

1. A camp with two servers is split from 12 others, and its resolver drops queries for their names. Each of those has 8 names, which stand in for a larger federation. `resolv.conf` has three name servers.
2. The camp's servers restart, as after a power cut. The resolver at first fails the camp's own names too.
3. The resolver recovers. A look-up and a TCP connection between the two hosts take 2 ms.
4. A message does not arrive in 75 s, and neither server has a connection.

**Cause.** `AddressResolver` puts every name that failed last time in one FIFO queue with 8 threads. A name that fails at once shares it with names whose look-ups take 10 to 30 s.
Known addresses do not survive a restart, so the dial has no fallback. The wait is the number of dialed, unreachable names × their timeout / 8.

**Fix.** No look-up is queued. Each of the two pools starts a thread for a name, up to 512; beyond that the dial fails and is retried.
Ordering the queue by the last look-up's duration would not help, because a resolver that returns changes which names block.

**Tests.** `AddressResolverTest.failedNameResolvesWhileOtherFailedNamesBlock`.

**Cost.** One thread and its sockets for each name whose look-up blocks, up to 1,024.

**Release d310361.** It has the broader known bug `heal/dns_timeouts_block_local_dials`. This script was not run on it.

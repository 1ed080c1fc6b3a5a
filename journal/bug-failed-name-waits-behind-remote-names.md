# A host name that has failed once waits behind all unreachable names

Open. The tester of the link and seal fixes found it. `AddressResolverTest.failedNameResolvesWhileOtherFailedNamesBlock` is expected to fail. No fix was tried.

1. A camp with two servers is split from 12 others, and its resolver drops queries for their names. Each of those has 8 names, which stand in for a larger federation. `resolv.conf` has three name servers.
2. The camp's servers restart, as after a power cut. The resolver at first fails the camp's own names too.
3. The resolver recovers. A look-up and a TCP connection between the two hosts take 2 ms.
4. A message does not arrive in 75 s, and neither server has a connection.

**Cause.** `AddressResolver.java:85` puts every name that failed last time in one FIFO queue with 8 threads. A name that fails at once shares it with names whose look-ups take 10 to 30 s.
Known addresses (`AddressResolver.java:50`) do not survive a restart, so the dial has no fallback. The wait is the number of dialed, unreachable names × their timeout / 8.

**Elsewhere.** Not tested: a local host whose name fails while it is off, and which returns with a new DHCP address. Its stale address is used until the queue reaches its name.

**Release d310361.** It has the broader known bug `heal/dns_timeouts_block_local_dials`. This script was not run on it.

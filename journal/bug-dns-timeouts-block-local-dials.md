# DNS timeouts block local dials

Found by the heal tester. In a split that also cut the resolver from its upstream, two servers of one camp could not reconnect.

**Cause.** Every retry queued another blocking look-up in one small pool, which the remote names kept full.

**Fix.** `AddressResolver` runs one look-up for each name, gives names that have failed a pool of their own, and uses a name's last known addresses after a failure or 200 ms.

**Test.** `AddressResolverTest`.

**Cost.** Up to 72 threads while look-ups block. A dial may go to a former address, where TLS refuses another server. The addresses are not stored, so after a restart
a name must resolve once, and over 64 blocked new names delay it for one round of timeouts.

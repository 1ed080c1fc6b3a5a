# DNS timeouts block local dials

Found by independent testing of heals. In a split that also cut the resolver from its upstream, two servers of one camp could not reconnect.

**Cause.** Every retry queued another blocking look-up in one small pool, which the remote names kept full.

**Fix.** `AddressResolver` runs one look-up for each name, gives names that have failed a pool of their own, and uses a name's last known addresses after a failure or 200 ms.

**Test.** `AddressResolverTest`.

**Cost.** A thread for each look-up that blocks, since [a later fix](failed-name-waits-behind-remote-names.md). A dial may go to a former address, where TLS refuses another server. The addresses are not stored, so after a restart
a name must resolve once.

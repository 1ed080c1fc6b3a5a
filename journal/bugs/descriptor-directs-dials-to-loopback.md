# A descriptor directed dials at loopback services

- **Found by** a review of the documented weaknesses. A certified server could list any address, and every other server then opened TCP to it and started TLS.
- **Fix.** `DialFilter` drops loopback, wildcard and link-local addresses after the look-up, unless one of the server's own addresses or seeds resolves to the same kind. A federation on loopback needs no setting.
  The filter is in the transport. The protocol sees only names, so a check there would miss a name that resolves to loopback, and would refuse a federation whose own names do.
- **Tests.** `DialFilterTest`, with a table as its name service and no sockets. It replaces a simulated test that looked at the protocol's requests for dials, which are unchanged.
  `DialScopeTest` has the path from a real server's configuration and such a request to the socket.
- **Cost.** A server whose addresses and seeds are all routable no longer dials a peer that lists only loopback or link-local addresses, and logs why. That peer can still dial it.
- **Limits.** Private addresses are dialed, because camps use them beside public ones. A server with neither addresses nor seeds filters nothing, and whoever controls the name of a seed can lift the filter.

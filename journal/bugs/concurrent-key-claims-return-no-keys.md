# Concurrent key claims over a satellite link returned no keys

- **Found by** the federation tester.
- **How it showed.** With a round trip of 700 ms, 36 users each claimed keys for 40 devices of one server at once. A third of the claims returned no key after 10 s.
- **Cause.** The [query window](directory-queries-stall-server.md) holds 32 KiB of responses whatever the round trip, so two claims completed in each round trip, and the later ones timed out.
- **Fix.** Key claims bypass the window, as in 0.4.0. The window of other types still ignores the round trip.
- **Test.** `SatelliteQueryTest`.
- **Cost.** A sustained flood of key claims can still make a peer throttle this server's other messages, as in 0.4.0.

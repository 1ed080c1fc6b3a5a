# After short cuts, whole contacts carried nothing

- **Found by** the core tester.
- **How it showed.** Over 256 kbit/s, contacts of 10 s carried under 10 kB of a possible 640, while both ends reported a connection.
- **Cause.** A response that a cut had delayed extended the timeout by up to 30 s, as congestion does. The connection then survived longer cuts, after which TCP's backoff skipped the contact.
- **Fix.** The peer of a stopped transfer is probed. A failed probe, and then an answer without a queue, show that a cut has ended, so the connection is replaced.
  A shorter timeout would close congested connections, and an answer alone those of a busy host.
- **Test.** `FlappingLinkTest.eachContactCarriesAGapAfterShortCuts`.
- **Cost.** One SYN in about three round trips for each stopped transfer.

## Metered and relayed connections

These were exempt at first. In the same simulation with ten offsets of the cuts, 8 of 90 contacts between two servers behind NAT carried under 20 kB, and two metered servers moved 1.7 MB a run, against about 3.1 between others.

- **Cause.** The connection to the relay awaited no response, because the circuit could not send, so its timeout began only after that of the relayed connection.
- **Fix.** Metered servers probe too. A late relayed connection pings the silent connections that have circuits.
  No relayed contact is then under 20 kB, and the metered servers move 2.2 MB. Two of their 90 contacts carry 19 kB, against none under 20 before.
- **Tried.** Probing every silent connection that has a circuit. It saved no further contact, and an overloaded uplink of 60 kbit/s healed in 170 s against 159.
- **Tests.** `eachContactCarriesARelayedGapAfterShortCuts` and `meteredServersUseAThirdOfTheirContactsAfterShortCuts`.
- **Cost.** A metered server pays for those SYNs until the connection times out, and wakes every 2 s.

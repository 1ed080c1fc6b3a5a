# After short cuts, whole contacts carried nothing

- **Found by** the core tester.
- **How it showed.** Over 256 kbit/s, contacts of 10 s carried under 10 kB of a possible 640, while both ends reported a connection.
- **Cause.** A response that a cut had delayed extended the timeout by up to 30 s, as congestion does. The connection then survived longer cuts, after which TCP's backoff skipped the contact.
- **Fix.** The peer of a stopped transfer is probed. A failed probe, and then an answer without a queue, show that a cut has ended, so the connection is replaced.
  A shorter timeout would close congested connections, and an answer alone those of a busy host.
- **Test.** `FlappingLinkTest.eachContactCarriesAGapAfterShortCuts`.
- **Cost.** One SYN in about three round trips for each stopped transfer. Metered and relayed connections are not probed, and can still lose a contact.

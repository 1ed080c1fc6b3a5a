# The transfer that replaced a paused server started with one packet

- **Found by** `FailoverTest`, on a few seeds that change with the timing.
- **How it showed.** Replacing a paused end of a transfer over a satellite link added 7 to 8 s to the heal, not under 5.5.
- **Cause.** The new connection's first receipts waited 1.3 s behind the transfer in the other direction. With no earlier exchange to bound the peer's clock, half of that counted as the sender's own queue.
  Its window fell to one packet for each grant, and took 5 s to recover.
- **Fix.** The peer's reports carry its clock too. If more than a round trip of a connection's first exchange is unattributed, the fastest of them shows which part is inbound.
- **What failed.** Correcting every exchange made one seed of `GeneratedNetworkTest` with request floods take 69 s, for a limit of 60. The mechanism was not traced.
- **Test.** `QueueDelayMeterTest.earlierArrivalShowsTheInboundPartOfALongFirstExchange` and `FailoverTest`.
- **Cost.** None; no message changes.

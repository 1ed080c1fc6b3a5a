# Some public receipts did not return after a wipe

- **Found by** the tester of the operator's tools.
- **How it showed.** After a wipe or a lost key, `/sync` lacked receipts that it had shown before.

| Receipt | Cause | Fix | Test in `ReadReceiptTest` |
|---|---|---|---|
| Another server's | A peer's digest arrived before the room and was dropped. The peer repeats no unchanged digest | The server remembers up to 16,384 such rooms. When one arrives, it sends its inventory on the room's older connections | `wipedServerGetsTheReceiptsOfARoomThatReturnsAfterTheirDigest` |
| A local user's that 0.4.0 had signed, after a lost key | Only receipts signed since the upgrade were in the [server log](lost-key-loses-receipts.md) | Once a replica has verified the disk, each run copies those that the log lacks | `receiptThatAnEarlierReleaseSignedEntersTheServerLog` |

- **Cost.** An inventory and a digest on each link of such a room. One scan of each room's receipts in a run.
- **Not changed.** A receipt that an earlier release [never shared](receipt-before-first-remote-join.md) is only in a backup until its user reads on. Peers return no receipt of a user who has left.

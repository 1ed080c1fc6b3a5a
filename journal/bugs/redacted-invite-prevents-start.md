# Two frames from any certified server left another unable to start

- **Found by** the tester of hostile peers.
- **How it showed.** A peer sent an invite whose create event had 1,000 numbers `1e6`, and then a redaction of it. The server reloaded without end, and no later start succeeded.
- **Cause.** The redaction serialized the numbers as `1000000.0`, above the 4,096 bytes that a stored report may have. The row was written before it was decoded, and the failure was blamed on the peer, so the row was committed.
- **Fix.** A redacted event that exceeds the limit is omitted, and a report is decoded before it is written. A start deletes an unreadable report, which its source then repeats, and `weft verify` names it.
  Four other handlers stored the first items of a list before they refused a later one: directory records, read receipts, reports and device records. They now check the whole list first. A bundle's request for invites was stored before it was parsed.
  Discarding the batch after any such refusal was rejected: the reload would turn each overlooked handler into a way to stop a server.
- **Test.** `SenselessMessageTest` fills every message type by reflection, for links and bundles, and fails if a refused one has written or the node does not restart. `UnreadableInviteTest`.
- **Cost.** A list with one invalid item is lost whole, and must come from another peer.

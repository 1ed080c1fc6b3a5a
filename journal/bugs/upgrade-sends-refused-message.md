# An upgrade made the page send a message that had been refused long before

- **Found by** the tester of clients, by reading.
- **How it showed.** A message that got 403, for example while its sender was muted, stayed in the outbox. A later upgrade sent it to the replacement without a click.
- **Cause.** The page took every 403 in an upgraded room for that of the closed room.
- **Fix.** After a 403 the page asks the server for the room's tombstone, which precedes the closing levels. Without one, the message stays refused.
- **Test.** "an upgrade sends no message that the room had refused before it" in `web/test/client/outbox.js`.
- **Cost.** One request for each refusal.

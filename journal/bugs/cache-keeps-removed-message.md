# The page showed a removed text offline

- **Found by** the client tester.
- **How it showed.** A message was removed while the page was closed. The page synced, lost its connection, and still showed the text.
- **Cause.** A first or limited sync skips redactions. The cached timeline was only marked as stale, and reloaded when its room was open.
- **Fix.** After skipped events, the page deletes the timeline and the late list of each room that is not on the screen, and loads them again in the background. A room whose last event is unchanged keeps them. Reloading without deleting would leave the text after a lost connection.
- **Test.** `client/relations.js`: "the first sync deletes the cached text…" and "a room that changed while the page was closed…".
- **Cost.** One or two requests for each cached room that has changed. If the connection ends before them, that room is empty offline.

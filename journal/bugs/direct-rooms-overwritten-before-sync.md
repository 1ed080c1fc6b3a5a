# The record of direct chats is overwritten before the first sync

Found by independent testing of the web client. With a slow `/sync`, "Message a person" made a second room, and `m.direct` lost all other entries.

The page wrote back its own copy of `m.direct`, which was empty until the first sync. It now keeps no copy: it reads the server's before each change, one change at a time, and waits for the first sync
before it looks for a room. It also tries unnamed rooms with that user, which finds the chats whose entries were lost.

Test: "before the first sync, …" in `web/test/client/direct-rooms.js`. Cost: two more requests. Matrix has no conditional write, so two devices that write within one round trip can still lose an entry.

# A loop of `/createRoom` could exhaust the heap

- **Found by** a reading of the code.
- **How it showed.** Not reproduced: at about 35 kB for each room, the default heap is full near 12,000.
- **Cause.** No room is unloaded, and nothing limited their number.
- **Fix.** A server admits one room for each 64 KiB of its heap limit, and a user half of those. Creations, upgrades and joins beyond that get 403. Stored and returning rooms, and server notices, are exempt.
- **Test.** `RoomLimitTest`.
- **Cost.** A server or a bridge with more rooms needs a larger `-Xmx`.

# A file was fetched through one room only

- **Found by** independent testing of the clients.
- **How it showed.** A reader got 404, or 504 in a split, although another room cited the file and had a reachable holder.
- **Cause.** One citation was selected, even in a room that the server had left.
- **Fix.** A request searches through up to eight rooms at once, joined ones first.
- **Test.** `MediaTest.fileComesThroughAnyRoomThatCitesIt`.
- **Cost.** One manifest search for each such room. The file still crosses once.

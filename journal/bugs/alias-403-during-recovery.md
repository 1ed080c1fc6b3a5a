# A recovering server refused a joined user's alias

- **Found by** independent testing of earlier suspicions.
- **How it showed.** `PUT /directory/room` got 403 in a room that was not yet compared.
- **Cause.** Only paths with `/rooms/` waited.
- **Fix.** [Every endpoint waits](media-404-during-recovery.md), and the 403 of an alias change becomes 503 while events may be missing.
- **Test.** `CatchUpTest`.
- **Cost.** That of [the comparison with every server](restore-in-split-loses-rooms.md).

# Read markers and empty tags used up a user's account data

- **Found by** the tester of clients, on real servers.
- **How it showed.** After 1,370 upgraded rooms, `/read_markers` got 413 and stored no receipt. So did the user's first push rule and secret storage.
- **Cause.** The server writes `m.fully_read` for each room, and empty tags for each upgrade. Both counted toward 4,096 entries, and no request deletes them.
- **Fix.** Read markers count toward no limit, and empty tags only toward the bytes.
- **Test.** `UserDataTest.readMarkersAndEmptyTagsTakeNoEntryOfAUser`.
- **Cost.** A user has up to one read marker for each room that they have joined, and about 28,000 empty tags.

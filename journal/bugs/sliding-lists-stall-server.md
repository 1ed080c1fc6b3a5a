# Sliding sync lists stalled the server

- **Found by** the stress tester.
- **How it showed.** A request with 80 lists that each named 64 spaces, over 2,000 rooms, stopped the server for 8 to 11 s.
- **Cause.** Each list looked up each room in each space. It also merged its required state anew for each room.
- **Fix.** A request names at most 100 different spaces, and each room is looked up in them once. Rooms that are selected alike share one merge.
- **Test.** `SlidingSyncTest.listsThatNameOver100SpacesAreRefused`.
- **Cost.** A request with more spaces gets 400.

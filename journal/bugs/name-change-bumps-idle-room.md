# A name change moved an idle room to the top of a sliding sync list

- **Found by** a test of failure handling.
- **How it showed.** After 130 reactions, the room's `bump_stamp` was the time of the user's name change.
- **Cause.** The scan ended after 128 events, and fell back to the latest member event.
- **Fix.** `BumpEvents` scans to the last message, and remembers how far it has read. If the user cannot see that message, the join counts.
- **Test.** `SlidingRoomTest.bumpStampIsThatOfTheLastMessageBehindAnyNumberOfOtherEvents`.
- **Cost.** The first request after a start reads all events since a room's last message.

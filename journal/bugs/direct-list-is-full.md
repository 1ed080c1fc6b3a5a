# The list of direct chats is full at about 380

- **Found by** the tester of the client fixes, on real servers (CLIENT-60).
- **How it shows.** A further chat opens, but the page says "This is too long", and `m.direct` does not name the room.
- **Cause.** `m.direct` is one event of at most 32 KiB, and nothing removes the rooms that the user has left.
- **Fix.** None was tried. Even the 96 KiB of the push rules would hold only 1,100 chats.
- **Test.** `UserDataTest.thousandDirectChatsAreRecorded`, expected to fail.

# The web page froze for a user with 1,000 direct chats

- **Found by** the tester of clients, on real servers.
- **How it showed.** A keystroke took 940 ms, and the idle page 98% of a core.
- **Cause.** Each row of the room list searched all rooms for the same partner, and so did each direct invite.
- **Fix.** One index by partner serves a whole render.
- **Test.** `direct-chats.test.js`.
- **Cost.** None.

# A new pusher got old mentions (CLIENT-35)

- **Found by** the keys tester.
- **How it showed.** A user left a room, deleted their pusher, rejoined, and added one.
- **Cause.** The position from which the room had skipped that user outlasted the pusher.
- **Fix.** It is deleted with the user's last pusher.
- **Test.** `NewPusherTest`.
- **Cost.** None.

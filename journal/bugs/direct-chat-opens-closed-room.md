# "Message a person" opened a chat that an upgrade had closed

- **Found by** the clients tester.
- **How it showed.** The page opened the old room, which has no composer.
- **Cause.** It took the first private room of `m.direct`, and ignored the tombstone.
- **Fix.** A room with a replacement is skipped.
- **Test.** `direct-rooms.js`: "a direct message opens the replacement of an upgraded chat".
- **Cost.** None.

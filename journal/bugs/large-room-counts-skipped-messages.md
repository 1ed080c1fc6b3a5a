# A large room's count of readers includes skipped messages (open)

- **How it shows.** `RemoteReceiptTest.countOfALargeRoomOmitsADismissedMessage`.
- **Cause.** A server reports its readers as at most four prefixes of the room, which cannot exclude a user's gap. Earlier releases refuse a fifth range.
- **Designs that were considered, and not built.** Each replaces the excess by a large deficit:
  - Counting a user only up to their first gap ends "Read by" for that user after one "Mark read".
  - A range with a count of 0 could name where the counts start: after the latest gap of any of the server's users. Receivers would keep their earlier counts for older messages. One user who skips a message then freezes its count for all users of that server, and a server behind a split gets no counts for what precedes the last gap.
  - Two ranges with a start and an end each describe only two groups of readers.
- **What a fix needs.** A new message, behind a feature, with a count for each run of events.

# Unread counts included notices, and had no highlights

Found in a comparison of the client API with the Matrix specification.

**Cause.** The index of messages recorded only whether an event is a message.

**Fix.** A block of the index also records its notices and the local users whom each message mentions. The web client shows unread messages, not notifications, so it adds a further count of the notices.

**Tests.** `NotificationCountTest`, `ClientDeviationTest.noticeIsNoNotification` and `mentionIsAHighlight`.

**Cost.** Blocks of earlier releases are rebuilt at their first use. A message other than plain `m.text` is parsed when its block is built. Each room in a `/sync` response takes 20 more bytes.

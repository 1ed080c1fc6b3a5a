# A bridge missed the events that returned before its lost alias

- **Found by** the tests of open bugs.
- **How it showed.** The room also named a former user of the bridge, so its events were skipped instead of kept.
- **Cause.** Only a room without any user of the service waited for the log.
- **Fix.** A room waits unless such a user is joined, or has a member event among the unsent ones.
- **Test.** `ApplicationServiceTest.eventThatReturnsBeforeTheAliasOfARoomWithAFormerUserIsDelivered`.
- **Cost.** An invite of the service's user must not wait, so it still skips the events before it.

# A redacted retention policy kept messages hidden under a longer one

- **Found by** the operations tester.
- **How it showed.** A server joined, or was restored, under a short policy. A moderator redacted that and set a year, and the server got both at once. It kept the old messages hidden, while the others showed them.
- **Cause.** A redacted policy read as lifetime 0, like a destroyed one. The [salvaged expiry](../retention.md#what-expired-in-another-log) was then bound to the current policy, whatever its lifetime.
- **Fix.** The comparison reads the stored content of the earlier policy, or of its copy after a rebuild, even if it is redacted or sealed. A running server remembers that lifetime, because an author's redaction erases the content at once. If it could never read it, as after a wipe, only the messages whose timestamps are a new lifetime old stay hidden.
- **Test.** `ExpiryPositionTest.policyAfterARedactedOneShowsMessagesOnlyIfItsLifetimeIsLonger`, `policyAfterAnErasedOneShowsMessagesOnlyIfItsLifetimeIsLonger`.
- **Cost.** The row stores no lifetime, so in that last case a wrong clock can show an expired message for one more lifetime, or keep it hidden. Erasure does not depend on it.

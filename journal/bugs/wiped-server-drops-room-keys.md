# A wiped server acknowledged and dropped room keys

- **Found by** the devices tester.
- **How it showed.** A wiped server reached a sender's server but no replica. Five new room keys never arrived.
- **Cause.** Messages for unknown devices were dropped beyond 4 MiB for each source, and the origin's repetition of old messages used that up.
- **Fix.** The quota is 16 MiB. Beyond it the batch is deferred, so its origin keeps it, and a local sender gets 503.
- **Test.** `IncompleteLogTest.messagesBeyondTheQuotaAreDeferredAndNoneIsDropped`.
- **Cost.** Beyond the quota, all of that origin's payloads wait until the log is complete.

# A logged-out phone got pushes while the server awaited the recovery key

- **Found by** the recovery tester.
- **How it showed.** After a restore with a new key, the phone's token got 503, but its pusher got each new text.
- **Cause.** Only tokens and passwords were checked against the locked log.
- **Fix.** A pusher's queue waits under the same conditions as its user's tokens, and is deleted if the log revokes the login.
- **Test.** `PushTest.pusherWaitsWhileALockedLogMayRevokeItsLogin`.
- **Cost.** Pushes wait for `weft key recover`.

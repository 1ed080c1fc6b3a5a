# matrix-nio's `devices()` returns an error

Found by independent testing of earlier suspicions. The library's schema requires `display_name`, `last_seen_ip` and `last_seen_ts`, which the server omitted. It now sends null for them.

**Test.** `LoginTest.loginOnAKnownDeviceReplacesItsToken`. **Cost.** None.

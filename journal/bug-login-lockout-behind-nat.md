# Wrong passwords from behind the same NAT locked a user out

From the project's records. After ten wrong passwords from the camp's address, the right one got 429, also on the user's own device and in a change of the password.

**Cause.** Failures were counted for each user and address only.

**Fix.** An attempt that names an existing device of the user, or comes from its session, counts against that device alone. A first login on a new device
looks exactly like the guesser's attempt, so it still shares the limit, and waits for up to 20 s.

**Test.** `ClientDeviationTest.knownDeviceLogsInDespiteFailedLoginsFromItsAddress`.

**Cost.** Whoever knows a device's ID gets 3 more guesses a minute for each such ID. Generated IDs have 48 random bits.

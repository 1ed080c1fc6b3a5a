# Wrong passwords from behind the same NAT locked a user out

From the project's records. After ten wrong passwords from the camp's address, the right one got 429, also on the user's own device and in a change of the password.

**Cause.** Failures were counted for each user and address only.

**Fix.** Logins that name an existing device of the user have their own pair of limits, and a request with an access token counts against that token alone. A first login on a new device
looks exactly like the guesser's attempt, so it still shares the limit, and waits for up to 20 s.

**Test.** `ClientDeviationTest.knownDeviceLogsInDespiteFailedLoginsFromItsAddress`.

**Cost.** Whoever knows a device's ID gets twice the guesses, and a stolen token 3 more a minute. Generated IDs have 48 random bits.

# Whoever knew a device's ID could block its owner's change of the password

Found by independent testing of the [login fix](login-lockout-behind-nat.md), whose first version it broke. One limit for each device counted both anonymous logins and the device's own requests.

**Fix.** Requests with a token count against that token. Logins on known devices are limited for each address, as others are.

**Test.** `ClientDeviationTest.failedLoginsOnADeviceDoNotDelayItsSession`. **Cost.** None beyond that fix's.

# One user's key uploads hid all device changes of a server

- **Found by** the stress tester.
- **How it showed.** A bot replaced its fallback key 10 times a second. Other servers then listed only a removed device of another user.
- **Cause.** Other servers drop an origin's records beyond a rate, and the origin let one user spend all of it.
- **Fix.** The origin publishes at half of that rate. When that is spent, each user has a reserve, and a user without one waits. Changes that wait are merged into one record.
- **Test.** `UserShareTest.keyUploadsOfOneUserDelayOnlyThatUsersRecord`.
- **Cost.** The keys of a user who floods reach other servers late.

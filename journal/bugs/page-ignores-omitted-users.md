# The page encrypted without the users whom a key query had omitted

- **Found by** the client tester.
- **How it showed.** In a room of 242 members with 7 devices each, the last members could not read the first message, and their new devices no later one.
- **Cause.** `/keys/query` ended at 1 MiB for one server, and the page did not ask again.
- **Fix.** The page repeats a query for the omitted users until a response has none of them, and then again for the next message. It divides a claim of over 4,096 devices. For other clients, one server's users can now fill what the others leave of the 4 MiB.
- **Test.** `encryption-keys.test.js`: "a member whom a key query omits…"; `RemoteKeysTest.largeRecordsOfOneServerDisplaceNoOthers`.
- **Cost.** One more request if a user is omitted.

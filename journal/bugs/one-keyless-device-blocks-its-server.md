# One user's missing key made messages to a whole server unreadable

- **Found by** the device tester.
- **How it showed.** matrix-js-sdk encrypted first messages for nobody on a server, after a bot there had run out of keys, or in a split if a member there had no keys. Over a satellite, the first query timed out. After a heal, an encrypted chat was still refused.
- **Cause.** The SDK skips every user of a server in `failures`. `KeyQueries` named a server for any missing key. A fetch allowed 2 s for a first connection, and a server that was marked unreachable was not dialed.
- **Fix.** A server is a failure only if it is unreachable and a user's keys are unknown. That an origin has no record of a member is stored. A missing record is awaited for 10 s while its server may be reachable, and a marked server is dialed. An empty list for every unknown user was rejected: after a wipe in a split, clients would forget real devices.
- **Test.** `RemoteKeysTest.deviceWithoutAKeyIsNoFailureOfItsServer`, `memberWithoutKeysIsNoFailureOfItsServerInASplit`, `serverThatIsMarkedUnreachableIsDialedForAUserWithoutAFallbackKey`; `MailboxTest.firstFetchOutlastsAHandshakeOverALongRoundTrip`.
- **Cost.** A query for an unknown user can take 10 s at the start of a split, and a claim for a device without a fallback key 2 s. One row for each remote member of an encrypted room.

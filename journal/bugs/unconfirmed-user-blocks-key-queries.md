# In a split, one user with unknown keys stopped the key queries for a whole server

- **Found by** a review of the fix for `failures`.
- **How it showed.** matrix-sdk-crypto queried no user of that server for 15 s to 15 minutes, also after the heal, so it missed their new and removed devices.
- **Cause.** The SDK backs off from a server in `failures` unless the response has one of its users.
- **Fix.** The user gets an empty list beside the failure, and the record's arrival is reported as a change. Omitting the failure, or adding another user, was rejected: the SDK repeats a query at once while a user is unanswered and no server is blocked.
- **Test.** `RemoteKeysTest.unconfirmedUserBlocksNoKnownUserOfTheirServerInASplit` and `unconfirmedUserGetsNoEmptyListAfterADataLoss`.
- **Cost.** After a data loss the list is omitted until every server has answered, because a client may hold devices of a lost record. The SDK then still backs off.

# A claim for a room with many devices was refused

- **Found by** a review of the limits (CLIENT-52).
- **How it showed.** matrix-js-sdk claims one key of every device of a room in one request. Above 4,096 devices it got 413, and could not send.
- **Cause.** The limit of a claim was below what the other limits permit: 250 members of an encrypted room with 100 devices each.
- **Fix.** The limit is that product. The work was already divided into slices, and the queries to other servers into windows.
- **Test.** `RemoteKeysTest.claimForARoomWithManyDevicesIsAnswered`.
- **Cost.** A response can have about 20 MB, if all 25,000 devices exist and have keys of the maximum size.

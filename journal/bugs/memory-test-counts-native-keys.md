# A memory test failed at random

- **Found by** CI: `BranchMemoryTest` measured 51,824 bytes in place of 7,736.
- **Cause.** `RetainedSize` followed a server's signing key into the cryptography provider's list of all native objects. That list grows with each key, and shrinks at a collection.
- **Fix.** Keys are not followed. 25 measurements were then equal to the byte. The test's limit is unchanged.
- **Cost.** None.

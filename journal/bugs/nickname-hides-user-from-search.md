# A nickname hides a user from the directory

Found by independent testing of earlier suspicions. A search for a user's name failed if they had another name in the searcher's first room.

**Cause.** Only one member event of a remote user was examined, and none of a local one. **Fix.** Each is examined until one matches.

**Test.** `SearchTest.findsAUserByTheNameInEachRoom`. **Cost.** A search reads one event for each membership, in slices, where it read one for each remote user.

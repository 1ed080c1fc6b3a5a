# Concurrent correct logins counted as failed

Found by independent testing of the clients. Of 20 correct logins of one user at once, 10 got 429 for "too many failed logins".

**Cause.** An attempt took its failure permits before it waited for the hash. It also lost them if the queue or the second limiter refused it.

**Fix.** It takes both permits, or neither, when its hash starts. Hashes run one at a time, so the limit on guesses is still exact.

**Test.** `LoginQueueTest.concurrentCorrectLoginsAreNotFailuresButWrongOnesAre`.

**Cost.** An attempt beyond the limit is refused in its turn, not on arrival.

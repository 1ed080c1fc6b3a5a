# A low disk got an honest user sealed

Found by independent testing of earlier suspicions. The user's server stopped reading, so it answered no offer for 80 s, and 2,700 of 4,000 messages were hidden.

The cause, the fix and its cost are in [slow-link-seals-honest-user.md](slow-link-seals-honest-user.md). The test is `HonestSealFaultTest.lowDiskDuringABacklogVoidsNothing`.

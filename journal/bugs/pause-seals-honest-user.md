# A pause during a backlog got an honest user sealed

Found by independent testing of earlier suspicions. The moderator's server was paused for 65 s in a heal, took that for the peer's silence, and hid 2,200 of 3,000 messages.

The cause, the fix and its cost are in [slow-link-seals-honest-user.md](slow-link-seals-honest-user.md). The test is `HonestSealFaultTest.pauseDuringABacklogVoidsNothing`.

# Two restores got an honest user sealed

Found by independent testing of earlier suspicions. A restore to before a kick led to a seal although both offers were confirmed, and that seal hid the messages that followed a second restore.

The cause, the fix and its cost are in [slow-link-seals-honest-user.md](slow-link-seals-honest-user.md). The test is `HonestSealFaultTest.repeatedRestoresToBeforeAKickVoidNothing`.

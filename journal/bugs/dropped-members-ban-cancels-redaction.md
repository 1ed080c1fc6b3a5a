# A ban whose sender's join is dropped still cancels its target's redactions

Found by independent testing of [that fix](canceled-ban-cancels-redactions.md), which checked only the sender's level. That file has the cause, the fix and the cost.
The test is `CanceledRevocationTest.redactionSurvivesABanWhoseSendersJoinIsDropped`.

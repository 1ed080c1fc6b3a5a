# Beside 0.4.0, a canceled upgrade left its room closed

- **Found by** the heal tester and the tester of the new room version.
- **How it showed.** In a room of org.dunmore.weft.2 where everybody may redact, members got 403 for good.
- **Cause.** The fix of RIGHT-6 closes such a room by event type. 0.4.0 then raises `events_default` too, which looked like a user's decision, so nothing was restored.
- **Fix.** That rise counts as a part of the closing.
- **Test.** `UpgradeOldRoomTest.canceledUpgradeReopensARoomThatWasClosedByEventType`.
- **Cost.** None.

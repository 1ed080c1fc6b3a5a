# A changed default canceled bans and redactions that it did not concern

- **Found by** the moderation tester, and for redactions by the rooms tester.
- **How it showed.** One event raised `users_default` to 50 and kept a user at 0. A concurrent ban of that user was canceled. The closing of an upgraded room canceled concurrent redactions in the same way.
- **Cause.** Without an entry in its own past, a check read every concurrent default, also one that accompanied or followed an entry.
- **Fix.** In `org.dunmore.weft.3` a default counts only if it could have applied together with the missing or removed entry ([design](../room-version-3.md)). `org.dunmore.weft.2` keeps the fault.
- **Test.** `LevelReadingTest.raisedDefaultCancelsNoBanOfAUserWhoKeepsTheirLevel`, `RegisterCorrectionTest`, `HistoryEnumerationTest`.
- **Cost.** A new room version, which 0.4.0 cannot join.

# A repeated closing that arrived after the reopening closed a room for good

- **Found by** the last tester, by reading.
- **How it showed.** A heal canceled an upgrade of a room that was closed by event type. If the closing that 0.4.0 repeats arrived after the reopening, members got 403.
- **Cause.** The reopening counted as a user's change of the closing levels.
- **Fix.** A change that opens the room does not count, and only the entries that still have a closing's value are restored.
- **Test.** `UpgradeOldRoomTest.repeatedClosingThatArrivesAfterTheReopeningIsUndone`.
- **Cost.** None.

# The heal after a rebuild hid new messages

- **Found by** the disk tester.
- **How it showed.** In a room with a retention policy, a message that was sent during a gap vanished when a member filled the gap.
- **Cause.** The last expired event returned behind the new message, and hid the whole log before it.
- **Fix.** The salvaged expiry [names events by origin](../retention.md#what-expired-in-another-log), not by position.
- **Test.** `ExpiryPositionTest.messageSentDuringAGapIsShownForItsLifetime`, `healOfAGapShowsNoExpiredMessageAndHidesNoNewOne`.
- **Cost.** A row of about 45 bytes for each origin, which stays while the policy does.

# An upgrade canceled concurrent redactions

- **Found by** the rooms tester.
- **How it showed.** With a redact level of 25, a redacted text was shown again after the heal.
- **Cause.** The room was closed with an `events_default` of 50, which the check of a concurrent redaction also reads.
- **Fix.** The room is closed with the lesser of 50 and `redact`, above `users_default`. The resolver is frozen, so its reading stays.
- **Test.** `UpgradeCopyTest.closingTheOldRoomCancelsNoConcurrentRedaction`.
- **Cost.** Users from the redact level on can write in the old room. A room where everybody may redact [is closed in another way](closing-cancels-default-level-redactions.md).

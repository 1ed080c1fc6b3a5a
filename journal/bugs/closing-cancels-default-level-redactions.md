# An upgrade canceled redactions in a room where everybody may redact (RIGHT-6)

- **Found by** a test of the closing levels.
- **How it showed.** In org.dunmore.weft.2 with `redact` 0, a redaction that was concurrent with an upgrade lapsed, and the text returned.
- **Cause.** Closing needs an `events_default` above `users_default`, and so above `redact`. The frozen resolver reads it for a concurrent redaction.
- **Fix.** Such a room is closed by the levels of four event types, and reopened by them.
- **Test.** `UpgradeCopyTest.closingARoomOfWeft2WhereEverybodyMayRedactCancelsNoRedaction`, and `UpgradeOldRoomTest.canceledUpgradeReopensARoomThatWasClosedByEventType`.
- **Cost.** Members can still send other event types there. A server of 0.4.0 with a member who may upgrade still raises `events_default`.

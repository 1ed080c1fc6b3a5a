# An invalid redaction blanked a room's name in invites

Found by reading, in the design review. An invite's description of the room was redacted if any stored redaction named the event, so a hostile member at level 0 could blank the name.

Only a valid redaction counts now (`Redactions.hasValidRedaction`). A suppressed one still blanks the event there, which errs towards hiding.
Test: `CanceledRedactionTest.onlyValidRedactionBlanksRoomNameInInvites`. Cost: a scan of the event's redactions in place of a look-up.

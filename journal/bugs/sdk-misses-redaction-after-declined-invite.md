# After a declined invite and a rejoin, matrix-js-sdk kept redacted text

Found by independent testing of the sync fixes.

**Cause.** The window had the event that ended the invite, which the client held. The library then ignores `limited`, and discards everything before that event.

**Fix.** The window ends at the user's own member events that a leave section may have had.

**Test.** `ResumedClientTest.windowOfARejoinHasNoEventThatALeaveSectionHad`.

**Rerun.** The redacted text is gone. The reproduction script still fails, now also as a control, because it expects the message of the absence in the live timeline. That message is behind the
gap, and both modes pass once the client scrolls back.

**Cost.** Such a window is shorter, also after an accepted invite.

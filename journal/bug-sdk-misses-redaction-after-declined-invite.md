# After a declined invite and a rejoin, matrix-js-sdk kept redacted text

Found by the tester of the sync fixes.

**Cause.** The window had the event that ended the invite, which the client held. The library then ignores `limited`, and discards everything before that event.

**Fix.** The window ends at the user's own member events that a leave section may have had.

**Test.** `ResumedClientTest.windowOfARejoinHasNoEventThatALeaveSectionHad`.

**Cost.** Such a window is shorter.

# A redacted final seal lifted itself

- **Found by** the moderation tester.
- **How it showed.** Its sender redacted the seal. After a restart the server lifted it, which showed the void messages.
- **Cause.** The remnant lacks `final`, and event IDs cover remnants, so it cannot be added.
- **Fix.** An erased seal is never provisional.
- **Test.** `AutoSealTest.erasedFinalSealIsNotLifted`.
- **Cost.** A provisional seal that is erased may need a moderator's lift.

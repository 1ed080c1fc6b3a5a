# A canceled redaction can erase a state event that returned after a rebuild

- **Found by** a tester of the fixes, on real servers (DATA-59).
- **How it shows.** If a state original has returned after a rebuild, its redaction and a restart of its origin erase it without a quarantine. It stays empty although a heal cancels that redaction. Set it again.
- **Cause.** The redaction hides the copy too, and `ReissueReview` then erases the original at once. The fix that lets redactions reach copies introduced it, and stays, because without it redacted text is shown.
- **Fix.** None was tried.
- **Test.** None yet.

# The redaction of a seal receipt revives a lifted seal

- **Found by** a tester of the fixes, on real servers (RIGHT-36).
- **How it shows.** If a `seal_receipt` in a replacement is redacted, a lifted seal returns at the next restart, and hides its user's messages.
- **Cause.** `isUpgradeRecord` omits that type, so its redaction is not refused.
- **Fix.** None was tried.
- **Test.** None yet.

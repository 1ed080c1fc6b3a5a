# An excluded user can still end an upgrade in two ways

- **Found by** a tester of the fixes, on real servers (RIGHT-37).
- **How it shows.** An excluded user can redact the exclusion. After the quarantine, their withdrawal of an upgrade with a substitute tombstone takes effect. With a lowered tombstone level, an account that they unban can withdraw it too.
- **Cause.** `isUpgradeRecord` omits that type, and an exclusion follows promotions but no unbans.
- **Fix.** None was tried.
- **Test.** None yet.

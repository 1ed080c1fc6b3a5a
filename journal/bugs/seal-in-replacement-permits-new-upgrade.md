# An administrator who was sealed in the replacement upgraded the old room again

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the upgrade and bridge fixes.
- **How it showed.** The user withdrew or redacted the old room's tombstone, and upgraded that room. The members moved to a room where the user was the creator.
- **Cause.** The right to end an upgrade tested the level, a ban and a kick in the last replacement, but no seal.
- **Fix.** `WithdrawalRights.requireRight` also refuses a user who is sealed there. As for a ban, a user who outranked the upgrader is exempt.
- **Test.** `UpgradeSealTest.administratorWhoIsSealedInTheReplacementCannotEndTheUpgrade`.
- **Open (RIGHT-39).** No exclusion lists a user for a seal, so the withdrawal holds if it is concurrent with the seal, or comes from a server of 0.4.0 or a hostile one. Listing sealed users was not attempted. `UpgradeSealTest.sealInTheReplacementCancelsAConcurrentWithdrawal` is expected to fail.

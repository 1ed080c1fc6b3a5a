# A revoked threshold in a replacement still permits a ban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the fixes, on real servers.
- **How it shows.** A revoked lowering of `ban` in a replacement still permits a concurrent ban of the old room. Unban the user.
- **Cause.** `CopySource` accepted a change if all decisions permitted it, and omitted the revoked ones only after a refusal.
- **Fix.** A change is judged once, without the revoked decisions.
- **Test.** `UpgradeVerdictTest.revokedLoweringOfAThresholdPermitsNoBan`.
- **Cost.** The rights of the decisions that concern a change are now checked for an accepted change too.

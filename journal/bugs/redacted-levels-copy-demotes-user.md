# The redaction of a replaced copy of the levels demotes a user

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers, with an upgrader of 0.4.0 (RIGHT-41). It also shows with current servers only.
- **How it shows.** A copy has lowered a user's level in a replacement, and a later copy has raised it. Somebody redacts the first copy, and the level falls again.
- **Cause.** A redacted copy counts as a user's write unless a later mark attests it. The marks of the levels attest nothing, so the lower level wins as a concurrent one.
- **Attempt.** In 6610dbf8 they listed `earlier_copies`, as the marks of other keys do. But a copy of the levels then attests copies of entries that it does not replace. Its tester showed that a server without the old room wrote a demoted moderator's level back after such a redaction. That is worse, so it was undone.
- **Tests.** `UpgradeLaterCopyTest.redactionOfAReplacedLevelsCopyDemotesNobody` and `redactionOfAnOldLevelsCopyDemotesNobody`, expected to fail.

# A sealed administrator ended their seal by an upgrade

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the core tester's fuzzer, and reduced by the tester of the upgrade fixes.
- **How it showed.** The creator sealed an administrator, who then upgraded the room. The replacement had no seal, and its creator cannot be sealed.
- **Cause.** The right to upgrade tested the level and a ban, but no seal.
- **Fix.** A server refuses the upgrade, and any tombstone, of a user whom a moderator's seal names, also by their server.
- **Test.** `UpgradeSealTest.sealedAdministratorCannotUpgrade`.
- **Open (RIGHT-39).** The other servers still follow such a tombstone if a server of 0.4.0 or a hostile one writes it, or if the seal is concurrent. Ignoring it would end stored upgrades. `UpgradeSealTest.sealThatIsConcurrentWithAnUpgradeBindsTheUpgrader` is expected to fail.

# A tombstone that was sent again removed the members of a public replacement

- **Found by** the tester of the upgrade fixes.
- **How it showed.** The old room was closed between a withdrawal and the new tombstone, and each join of the replacement was undone.
- **Cause.** The snapshot moved to the new tombstone, so the closing seemed to precede the whole replacement.
- **Fix.** The snapshot stays at the first tombstone. What lies between counts as following the upgrade, so its bans are copied.
- **Test.** `UpgradeRevocationTest.repeatedTombstoneRemovesNobodyFromAPublicReplacement`.
- **Cost.** None.

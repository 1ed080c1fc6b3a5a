# An alias stayed in the middle room of two upgrades

- **Found by** the core tester.
- **How it showed.** A server learned of two upgrades at once, and its alias named a closed room for good.
- **Cause.** The second move was recorded as finished before the first had brought the alias.
- **Fix.** Addresses that arrive in a room follow its finished moves.
- **Test.** `UpgradeChainAliasTest`.
- **Cost.** None.

# Data of an unreleased commit fails on a notice cursor (not fixed)

Found by independent testing of the erasure notices. A server that had sent a notice on ca2860de reloaded every 7 s after an upgrade, because the cursor rows of `PROOF_NOTICES` grew from 4 to 8 bytes.

No release stores that table, and data format 6 is unreleased, so there is no migration. The same holds for the rows of `INCOMPLETE_TRANSFERS`, and for the states of rooms of version `org.dunmore.weft.1`,
whose rules have changed. `UpgradeTest` covers the data of both releases.

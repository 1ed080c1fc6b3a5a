# A second restore without a start reverts receipts

- **Found by** a tester of the recovery fixes (DATA-56). Its fixer found the twin.
- **How it showed.** After two restores and one start, the receipts of other servers' users were the backup's. So were the private receipts of local users.
- **Cause.** A restored store has the backup's receipts, and the kept ones that its start imports. The second restore took the former for the later ones.
- **Fix.** A kept receipt stays if it is later: a signed one by its generation and version, a local one by its timestamp.
- **Test.** `OutdatedDiskTest.secondRestoreWithoutAStartKeepsTheReceiptsOfAnotherServer` and `secondRestoreWithoutAStartKeepsAPrivateReceipt`.
- **Cost.** If the clock is set back while a kept receipt awaits its events, another restore prefers that receipt to a newer one.

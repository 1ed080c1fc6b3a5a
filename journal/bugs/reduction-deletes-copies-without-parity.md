# A start on a disk that has just filled leaves tables without a copy or parity

- **Found by** a tester of the parity files.
- **Cause.** The reduction of the mirror deleted the copies, and then refused their parity because fewer than 72 MiB were free.
- **Fix.** Parity that replaces a copy takes 3% of the freed space. It is omitted only if it alone would make the server refuse messages.
- **Test.** `FullDiskRestartTest.tablesThatAStartWritesHaveParityIfTheDiskHasFilledDuringTheStop`.
- **Cost.** On a disk that already refuses messages, the reduction frees 3% less.

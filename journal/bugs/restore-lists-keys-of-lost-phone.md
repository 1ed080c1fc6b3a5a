# A restored server listed the keys of a logged-out device

- **Found by** the recovery tester.
- **How it showed.** In a split, `/keys/query` named a device whose token got 401.
- **Cause.** While rows could be missing, the backup's published record was laid over the local keys, whatever logouts the disk knew.
- **Fix.** Devices that the disk knows to be logged out are removed from the answer.
- **Test.** `IncompleteLogTest.outdatedRecordListsNoLoggedOutDevice`.
- **Cost.** None.

# A replica that had been down revived a logged-out token

- **Found by** the tester of hostile peers.
- **How it showed.** A replica was down during a logout and 66,000 deletions of aliases. After its start, the token got 200.
- **Cause.** The log kept the latest 65,536 deletions of all tables, and a record without a local entry was always taken.
- **Fix.** An expired deletion stays on the disk, and that of a credential stays in the log ([design](../deletion-records.md)).
- **Test.** `ReplicatedStoreTest.deletionThatHasLeftTheLogOutlastsAStaleReplicaAndARestore` and `oldDeletionOfACredentialOutlastsAWipe`. `deletionsAreBounded` now tests the log for the expired record, not the disk.
- **Cost.** A new table in data format 8, and up to 900 bytes of the log for each logout.

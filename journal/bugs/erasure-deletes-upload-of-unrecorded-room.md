# After a restore, an erasure deleted an upload that a lost room still cited

- **Found by** CI: `MediaTest.restoredServerKeepsAnUploadUntilItsOtherRoomsAreBack` failed once on a busy machine, and passed 14 repetitions.
- **How it showed.** The log said that the recovery had finished without west. West then returned a room whose file was gone for good.
- **Cause.** A deletion waited only for the servers that the server log names as members of a room. If the disk dies before a replica has that record, the only member of a new room is not among them.
- **Fix.** After a loss, uploads are deleted only once every server has been compared, or the wait has ended (`RecoveryGate.mayLackRooms`).
- **Test.** `LostCitationTest`, which stops the replicas before the room is created. The test that failed is unchanged.
- **Cost.** After a loss, any dead server keeps erased uploads on the disk for up to 7 days (CONFLICT-15).
- **Regression.** The first version also delayed the end of the right by ID, so that another server served its cached copy of an erased encrypted file. The tester of the fix showed that. The longer wait now applies only to the deletion, and the test covers both.

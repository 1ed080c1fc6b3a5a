# After a restore in a split, queries returned replaced device keys

- **Found by** the tester of the operator's tools.
- **How it showed.** Local and remote users had the keys of the backup. The heal corrected those of local users without an entry in `device_lists.changed`.
- **Cause.** A restore discarded the device records of the replaced data. While the log is incomplete, a local user's record overrides the rows, because it may have returned from a peer.
- **Fix.** A restore keeps the higher version of each record, and the names of the unpublished changes. A rebuild keeps the records too. A local user is reported as changed when a record returns, and when the completion ends an override.
- **Test.** `OutdatedDiskTest.restoreInASplitServesNoReplacedKeyOfALocalDevice`, `restoreInASplitServesNoKeyThatWasReplacedInThatSplit` and `restoreInASplitServesNoReplacedKeyOfARemoteDevice`; `RemoteKeysTest.completionOfTheLogReportsALocalUserWhoseRecordHadAnotherDevice`.
- **Cost.** A restore reads all device records.

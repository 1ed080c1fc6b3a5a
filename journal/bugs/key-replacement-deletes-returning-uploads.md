# A key replacement deleted uploads that were still returning

- **Found by** the tester of the operator's tools.
- **How it showed.** After a dead disk the server reported the end of its recovery, while 20 files returned over 1 Mbit/s. The operator replaced the key, and the replicas deleted the only copies.
- **Cause.** The start took a disk without a known loss for complete. Uploads return after the recovery, and nothing stored that.
- **Fix.** A row exists from a loss until each replica of the roster has returned all records. With it, a new key leaves the old log locked. The closure of an unlocked log had the same fault for a replica that was disconnected, and now uses the same condition.
- **Test.** `ReplacedLogTest.newKeyDuringTheReturnOfUploadsKeepsTheOldLog`. `newKeyAfterTheReturnOfUploadsNeedsNoRecoveryKeyAfterAWipe` is the control. `unlockedLogStaysOpenWhileItsReplicasAreDown` covers the unlocked log.
- **Cost.** `weft key recover` after such a replacement. Until then the log counts as incomplete; logins work.

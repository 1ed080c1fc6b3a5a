# A reload that failed outside the store ended the process

Found by independent testing of the operator's tools. After a failed write the server reloads. If its port was taken at that moment, or it lacked file descriptors, it exited.

**Cause.** Only a `StorageException` was retried. The database was also opened before the event loop, so a failure of that would have kept its lock.

**Fix.** Every failure of a reload is logged and retried.

**Test.** `DataCommandsTest.anInternalErrorDiscardsTheUnfinishedTaskAndTheServerRecovers`. **Cost.** A reload that can never succeed answers 503 for good, where it exited.

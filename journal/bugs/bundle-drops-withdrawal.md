# A restart drops the withdrawal of an invite

Found by independent testing of the operator's tools. An invite went by bundle to a server that was known only by its certificate. After a kick and a restart no bundle withdrew it, and the user joined.

**Cause.** The withdrawal was deleted if the directory lacked the server, on the assumption that such a server cannot have the invite. That is also false after a restore.

**Fix.** A withdrawal stays until it is answered. The outbox asks the seeds once for each delivery to an unknown server instead of every 10 s, so a mistyped name has no idle cost.

**Test.** `BundleRemovalTest.withdrawalForAnUnknownServerOutlastsARestart`.

**Cost.** A withdrawn invite to a server that does not exist keeps its outbox entry, as a pending one does.

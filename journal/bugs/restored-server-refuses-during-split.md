# A server that was restored in a split answered 403 in its lost rooms

- **Found by** the record check.
- **How it showed.** With an unrelated server in reach, lost rooms gave 403 until the heal, and the recovery counted as finished.
- **Cause.** Any one list counted as proof that no unknown room was missing.
- **Fix.** `RecoveryGate.mayLackEvents` holds while any server is uncompared, also after a wipe, and turns those denials into 503.
- **Test.** `RecoveryPropertyTest`, `CatchUpTest.denialIsRetryableWhileEventsMayBeMissing`.
- **Cost.** That of [the comparison with every server](restore-in-split-loses-rooms.md).

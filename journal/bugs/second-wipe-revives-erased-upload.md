# A second wipe revives an erased upload whose deletion was deferred

Fixed in 0.6.0 ([how](../replicated-erasure-decisions.md)).

- **Found by** a tester of the fixes, on real servers (DATA-65).
- **How it shows.** A wiped server awaits an unreachable one, so it defers the deletion of a redacted attachment. After a second wipe the server log writes the file back, its uploader can download it, and `weft erase` does not name it.
- **Cause.** Only a local row records a deferred deletion. The replicated row is written with the deletion itself.
- **Attempt.** 9e53ca7d wrote the replicated row at the deferral. It stayed after a citation had canceled the deletion, and its tester then lost 6 of 10 cited uploads in a later plain wipe, probably because the deletion preceded the verification of their forwards. That is worse, so it was undone. It also could not cover encrypted files, because the same row ends the right by ID. A fix needs a new value in the server log.
- **Test.** `DeferredDeletionTest`, in which both tests of a second wipe are expected to fail.
- **A worse case.** A later tester restored one backup twice while an unrelated server was down. Between the restores, a member cited the ID of an erased encrypted attachment. That citation then returned before the redaction and was verified, so the ciphertext of 3 of 12 files became readable. The [longer deferral](erasure-deletes-upload-of-unrecorded-room.md) exposes this, and is kept because its absence loses cited files. The tests show the missing row, but not this case.

# A restore returned text that a departed origin had erased

Found by independent testing of earlier suspicions. The backup preceded the author's leave and the redaction. A removed server may read neither the redaction nor the erasure event, so the text stayed, and `weft erase` did not list it.

After a data loss a server now asks the last members of each room that it has left for the proofs of its own events (`ProofRecovery`). A stored mark lasts until the top-level servers have answered.
Copying erasures from the replaced data directory was rejected, because a restore usually follows the loss of that directory.

Test: `ErasureTest.restoredOriginThatHasLeftErasesItsTextsAgain`.

Cost: two messages behind the feature `proof-lists`, one table, and one scan of the room on up to eight members. The text is served until a member of this release is reached.
A rollback of the disk that the server does not detect starts no search.

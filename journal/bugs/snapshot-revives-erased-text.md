# A departed server on an older copy of its disk served an erased text again

Found by an independent review of the erasure notices. The server had left the room, erased a text on a notice, and then started on an earlier copy of its data directory.

**Cause.** It asked for its proofs and notices again only after a known loss. A copied directory is a suspected loss, and no own event was missing.

**Fix.** A suspected loss starts the same search.

**Open** after a rollback of a volume or virtual machine that loses no own event, which leaves no sign. A search at every start would make the members scan each room that the server ever left, and repeat all its notices. That was not built.

**Test.** `ProofNoticeTest.departedServerOnACopiedDirectoryErasesAgain`. `departedServerOnAVolumeSnapshotErasesAgain` is expected to fail.

**Cost.** One search for each left room after a data directory is copied, also at each restart until all servers are compared.

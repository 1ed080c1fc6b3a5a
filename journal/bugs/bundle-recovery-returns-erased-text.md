# A departed origin that recovered by bundles served erased text again

Found by an independent review of the erasure fixes. A server was restored from a backup that preceded its user's leave and an erasure. After a recovery by bundles it served the text.
It may not read the erasure event, and only a request on a link returned its proofs.

A bundle for a server that has reported a loss now has the proofs of that server's events in the rooms that it has left, as `ProofList` messages, which earlier releases skip.
A request in a bundle was rejected: the restored server learns of its leave only from the bundle that ends its recovery. On a link, it now also asks the members of a room without a top-level server.
The test is `IncompleteRoomErasureTest.departedOriginErasesAgainAfterRecoveryByBundles`.

**Cost.** Each later bundle for that server repeats the proofs, at about 97 bytes each.

## Not closed

A server of an earlier release returns no proofs, so the text stays until it is upgraded and the restored server restarts (`departedOriginErasesAgainAfterRecoveryFromEarlierRelease`, expected to fail).
A restore also undoes an operator's own erasures that followed the backup. `weft erase` lists those again if the server holds their redactions.

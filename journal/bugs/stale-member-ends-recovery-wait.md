# One stale member ended a restored server's wait

- **Found by** the record check.
- **How it showed.** 404 and a duplicate message, although the member with the lost events answered 0.5 s later.
- **Cause.** The first list that showed nothing missing made the room ready.
- **Fix.** A confirmed room also waits for the other peers, each for 1.5 s plus 5 round trips from its last progress. The full 10 s would let one withholding member delay every send.
- **Test.** `UncomparedServerTest.staleMemberDoesNotEndTheWaitForAFarMember`.
- **Cost.** That of [the comparison with every server](restore-in-split-loses-rooms.md).

# A relay's heads hide that its own transfer broke off

A known limit, from a review of the origin's wait for evidence. A relay receives a moderator's redaction in a stream or bundle that ends before the demotion. The origin gets the redaction
from the relay, holds the relay's heads, and erases the text, although the relay knows that it lacks events.

**Cause.** `Heads` does not state that its sender has an incomplete transfer.

**Tried.** The relay answered with an empty list, which is no evidence, while it lacked events of a third server. That kept the text. But the probe for automatic seals reads the same answer, and sealed
an honest server that was fetching a backlog (`HonestSealFaultTest.slowReturnOfOwnLostEventsVoidsNothing`). It was reverted.

**Open.** A fix needs a new field in `Heads`. It would cover one relay, not a chain of two, and one lost server would then delay erasures on other servers for 7 days.

**Test.** `ErasureEvidenceTest.headsOfARelayWithAnIncompleteTransferAreNoEvidence` is expected to fail.

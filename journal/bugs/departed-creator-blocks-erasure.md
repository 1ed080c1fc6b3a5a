# A redacted text was never erased after the room's creator had left

- **Found by** the record tester's room fuzzer.
- **How it showed.** The author was banned, the creator left, and an administrator redacted the message. All servers kept the text, and its author could read it.
- **Cause.** The origin signs only for the top level of its last state. That was the creator's server, which never receives the redaction.
- **Fix.** The departed creator's server knows its successors at the top level. It applies an origin's tests to their request and repeats it to the origin, so the origin needs no change. To let the origin trust any member was rejected: it cannot see a later demotion.
- **Test.** `DepartedCreatorErasureTest`. `ErasureTest.originThatHasLeftRefusesAServerBelowTheTopLevel` now stops the creator's server, so that it tests the origin alone.
- **Cost.** None on the wire. There is one relay, so it fails if that server is dead, runs 0.4.0 or has deleted the room, or if its successors have left too.

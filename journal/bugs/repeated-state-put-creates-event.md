# A repeated state `PUT` created a second event (CLIENT-42)

- **Found by** the conformance tester.
- **How it showed.** A client that retried after a lost response showed the change twice.
- **Cause.** The route has no transaction ID, and nothing compared the content.
- **Fix.** A request that equals the room's last state event returns it. Comparing with any current event would disable "repeat it", the remedy after several merges. Moderation is exempt, because its effect depends on the preceding messages.
- **Test.** `SpecConformanceTest.repeatedStatePutReturnsTheFirstEvent` and `repeatedStatePutIsWrittenAfterARedactionOrAnotherChange`.
- **Cost.** None.

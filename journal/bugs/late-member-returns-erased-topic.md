# A late member returned an erased topic, and the other servers showed it

- **Found by** a tester of the fixes, on real servers.
- **How it showed.** A topic was redacted and erased while a member that held it was down. A rebuild of its origin abandoned it, because another server had changed the topic. The member then returned it with its text. All servers stored that, and two showed it, until the origin's next start.
- **Cause.** `EventReissuer` stored the erasure code, but `OperatorErasures` read codes only at a start and from returned rows of the server log.
- **Fix.** `ErasureCodes` reports the code of a missing event to `OperatorErasures`, which erases the event when it arrives.
- **Test.** `LateMemberErasureTest.erasedOriginalWithoutACopyIsErasedAgain`.
- **Limit.** Only the origin knows of the erasure. A server that gets the event from the member shows the text until the origin's new proof reaches it.

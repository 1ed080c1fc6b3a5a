# A deleted alias stayed canonical, and a false remote one was accepted (CLIENT-28, CLIENT-40)

- **Found by** the conformance tester.
- **How it showed.** The room kept advertising an address that anybody could take.
- **Cause.** Only local aliases were compared with the event, and only when it was written.
- **Fix.** The deletion first rewrites the event, if its user may. An added remote alias is resolved, and only an answer refuses it.
- **Test.** `SpecConformanceTest.deletedAliasIsNoLongerCanonical`, `canonicalAliasThatItsRemoteServerLacksIsRefused` and `canonicalAliasOfAnUnreachableServerIsAccepted`.
- **Cost.** In a split that is not yet noticed, that `PUT` waits for the timeout of the query.

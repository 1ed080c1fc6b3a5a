# An app's encrypted attachment needed a connection to its origin

- **Found by** the tester of keys and files.
- **How it showed.** It got 504 in a chain of four members, and in a split although a connected member had it.
- **Cause.** A request by ID had no room, so it asked only the server in the URI.
- **Fix.** Without a connection to that server, the path search runs in the user's rooms in which it has written. The room's create event stands for the citation.
- **Test.** `MediaPathTest.uncitedUploadCrossesAChainOfMembersAndThenComesFromAMember`; `FileRightByIdTest.memberSuppliesAnUncitedUploadWhileItsOriginIsDown`.
- **Cost.** Members of those rooms learn the ID. Servers of 0.4.0 neither fetch nor forward such a file, because they need a citation, which the server no longer adds.

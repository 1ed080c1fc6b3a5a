# The answer to an erasure request for a deleted room reloaded the server

- **Found by** the core tester's departure fuzzer.
- **How it showed.** A moderator's server deleted a forgotten room while its request to an unreachable origin was pending. The origin's proof caused a `NullPointerException`, and all requests failed for 2 s.
- **Cause.** The request kept the deleted room, and erased an event in it.
- **Fix.** The deletion cancels the room's requests, as a restart already did.
- **Test.** `DepartedCreatorErasureTest.deletionOfARoomCancelsItsRequests`.
- **Cost.** None.

# Three tests failed now and then on a busy machine

- **Found by** a run of the full test suite.
- **How it showed.** `TypingTest` got a `ConcurrentModificationException`, `test_sdk_shows_threads` counted one reply too few, and `LoginQueueTest` timed out.
- **Cause.** The first copied a store while a timer of the event loop wrote to it. In the second, by the SDK's source, its request for the root overlapped the reply, and the response overwrote the count. The third computes 256 password hashes on one thread, which got too little CPU time beside the other tests.
- **Fix.** The copy runs on the event loop, the script lets that request end first, and the hashes run after most other tests. No limit or assertion changed.
- **Test.** Those three.
- **Cost.** None.

# An exception stopped a pusher until the next restart

- **Found by** a reading of the code; a damaged row in a test confirmed it.
- **How it showed.** No further notification reached that device.
- **Cause.** A pusher's queue has one timer or request at a time, and an exception ended its step before it started the next.
- **Fix.** Each step that throws is logged, and repeated with the usual backoff.
- **Test.** `PushTest.pushThatThrowsIsRepeated`.
- **Cost.** None.

# A shutdown logged a stack trace for each connection that arrived during it

- **Found by** the core tester's record check, as `R1_logged_exception`.
- **How it showed.** `RejectedExecutionException: IoEventLoop is shutting down`, when a server reloaded after a storage failure.
- **Cause.** The event loop polls its listeners once more after its shutdown has begun, and then refuses to register what they accept.
- **Fix.** Every listener closes such connections itself. A shutdown that begins between that test and the registration can still log one.
- **Test.** `SocketsTest.connectionThatIsAcceptedDuringTheShutdownIsClosedWithoutARegistration`.
- **Cost.** None.

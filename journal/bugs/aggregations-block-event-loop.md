# Bundled edits blocked the event loop

Found by independent testing of the overload fixes. A window of 200 thread roots parsed 32 large edits for each, for 13 s.

**Cause.** The first fix limited the bytes of the scanned events, and so only one source of work.

**Fix.** A window ends after 250 ms of the thread's CPU time. Elapsed time would shorten ordinary windows on a busy host.

**Test.** `LargeEventTest.windowOfCostlyAggregationsEndsEarly`.

**Cost.** Such a window is shorter, and `limited`.

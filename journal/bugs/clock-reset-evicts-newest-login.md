# A backward clock step evicts the newest login

Found by independent testing of earlier suspicions. With 100 devices and the clock at 1970, each login ended the previous one.

**Cause.** Logins were ordered by the wall clock. **Fix.** They are ordered by a counter. Those stored without one come first, by their timestamps.

**Test.** `ClockStepTest.oldestLoginIsDeletedAfterABackwardStep`. **Cost.** None. The media cache still orders its files by modification time at a start, which can cost only a download.

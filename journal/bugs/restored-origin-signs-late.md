# A restored origin that had left signed minutes after its recovery

Suspected in an independent review. After a run of membership churn with splits and a restore, five texts of the restored server were still stored 130 s after the heal.
In a repetition on real servers, the recovery ended 93 s after the heal, and all five were erased between 245 and 261 s.

**Cause.** A recovering origin answers a request as unsettled, and the requester doubles its delay: it asks after 62, 126 and 254 s. The origin offered its tips only at the first request
after the recovery, so it signed only the second.

**Fix.** It offers its tips to a top-level requester also while it lacks events. A change of its state or a new connection repeats the offer, as before.

**Test.** `ErasureEvidenceTest.departedOriginSignsTheFirstRequestAfterItsRecovery`.

**Cost.** A few more offers. The erasure can still follow the recovery by one delay of the requester, at most 300 s, or by two if the origin's state changed since the last request.

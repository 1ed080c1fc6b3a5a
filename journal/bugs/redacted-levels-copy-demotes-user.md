# The redaction of a replaced copy of the levels demoted a user

- **Found by** a tester of upgrades, on real servers, with an upgrader of 0.4.0. It also showed with current servers only.
- **How it showed.** A copy had lowered a user's level in a replacement, and a later copy had raised it. Somebody redacted the first copy, and the level fell again.
- **Cause.** A redacted copy counts as a user's write unless a later mark attests it. The marks of the levels attested nothing, so the lower level won as a concurrent one.
- **Fix.** They list `earlier_copies`, as the marks of other keys do, if that fits the event.
- **Test.** `UpgradeLaterCopyTest.redactionOfAReplacedLevelsCopyDemotesNobody`.
- **Cost.** A copy of the levels grows by up to 400 bytes.
- **Still open.** Each mark lists 8 copies, and the newest 8 marks are read. So the level still falls once 16 copies of the levels follow the redacted one, or if only earlier releases wrote those. `redactionOfAnOldLevelsCopyDemotesNobody` is expected to fail. Reading all marks would make a room's cost quadratic in its redacted copies.

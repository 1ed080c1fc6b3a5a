# No round trip erased a text after a kick that the bundle's writer lacked

Found by independent testing of the operator's tools. After any kick of a user of the origin, bundles from a moderator's server left the redacted text stored.

- **Cause.** The guard against [late bundles](late-bundle-erases-after-leave.md) refused the heads of the bundle that delivered the redaction. Later bundles had no new event, and only a stored pack recorded evidence.
- **Fix.** The guard is gone, and the heads of a bundle without new events count too.
- **Tests.** `ErasureEvidenceTest.bundleWhoseWriterLacksAKickIsEvidenceForItsOwnRedaction` and `bundleWithoutNewEventsIsEvidenceForAnEarlierRedaction`.
- **Cost.** None.

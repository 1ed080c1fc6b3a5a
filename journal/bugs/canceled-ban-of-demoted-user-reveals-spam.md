# A canceled ban still cancels its target's redactions if its sender's demotion loses its key

Found by independent testing of the core. A demotion canceled a ban and then lost its key to an unrelated edit. The ban's target stayed joined, but the spam that this user had redacted was shown again. In version 12 a kick that a profile change drops did the same.

**Cause.** A lost ban was discounted only for a concurrent revocation of its sender that is in a lineage.

**Fix.** A concurrent revocation also counts if the merged state still authorizes it. The rule is not recursive, so its cost stays bounded. Counting any revocation would let a former administrator's backdated fork discount a valid one.

**Test.** Two cases of `CanceledRevocationTest`, one for each room version; both fail without the fix. **Cost.** Two searches in a lineage for each such revocation. Erasure is unchanged: any concurrent revocation of a redaction's sender forbids it.

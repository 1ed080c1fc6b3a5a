# A ban that the merge cancels still cancels its target's redactions

Found by independent testing of the core; counting lost revocations against redactions introduced it. A concurrent promotion canceled the ban of a user, who stayed joined, but the spam that this user had redacted was shown again.

**Cause.** A revocation outside its lineage counted as effective unless its own sender was revoked. A promotion of its target, a raised threshold and the loss of its sender's promotion cancel it too.

**Fix.** It is effective only if the newest power levels of the lineage that lack it in their past still permit it, and its sender's join has stayed. That rule serves both room versions, unlike the ranked replay's canceled set.
The first fix omitted the join, which independent testing of the fix then showed. The same person changed the server and the checker.

**Test.** `CanceledRevocationTest`; all cases fail without the fix. **Cost.** One search in the lineage for each lost revocation. Such a redaction hides its target, but the origin does not erase it.

# Idle audits gathered at the seeds

Found by `UpkeepTest.idleAuditsSpreadOverTheMembers`, after an unrelated change of timing: one of 40 servers got 7 handshakes in an interval, where the mean is 1.

**Cause.** A server does not audit a connected member. Seeds and parents are connected during the first rotation, so they stayed unaudited, and every server chose them next.
On 12 seeds the first two servers got 2 to 7 audits in all but one case, also before that change.

**Fix.** A member counts as audited when it is first seen connected. The first two servers now get 0 to 2, and the busiest 3 to 5.

**Test.** That one, unchanged. **Cost.** None.

# The demotion of another moderator blocked an erasure

- **Found by** a reading of the code; the simulator confirmed it.
- **How it showed.** An origin and the top-level server had both left. That server held a demotion which the origin lacked, so the origin never signed, although the demotion concerned another user.
- **Cause.** The origin's pull did not say whose rights mattered.
- **Fix.** It names the senders of its queued redactions, and every user who has written state about anything but themselves, because a revoked grantor contests a redaction too. Only their revocations count.
- **Test.** `ErasureEvidenceTest.departedTopLevelServerWithADemotionOfAnotherUserPermitsTheErasure`.
- **Cost.** 8 bytes for each such user, in a field that 0.4.0 ignores. A departed top-level server can recognize them. With over 256, or with a demoted user who has written state, the erasure still waits.

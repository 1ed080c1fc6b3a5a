# A client that was offline for a lifetime kept a redacted text

- **Found by** the tester of release 0.4.0.
- **How it showed.** The redaction had expired, so sync and a bridge's transactions omitted it.
- **Cause.** A synthetic redaction needed a visible target, and that had expired too.
- **Fix.** It needs a target that would be visible without the policy. That covers seals and operators' erasures too. The erasure of a message that has already expired is still not sent to clients.
- **Test.** `ExpiryNotificationTest.expiredRedactionReachesAClientThatHoldsItsTarget`.
- **Cost.** None.

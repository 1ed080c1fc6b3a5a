# The slow return of a server's own events got its user sealed

Found by a test that was written for the known issues. A muted user kept posting while their restored server fetched its own lost events for 25 minutes, and was sealed after 10.

**Cause.** Only events of other origins counted as progress toward the change, because an attacker's own new events would count too.

**Fix.** The server's own heads count if the moderator's server held them at the first suspicion.

**Test.** `HonestSealFaultTest.slowReturnOfOwnLostEventsVoidsNothing`.

**Cost.** None. An attacker could already imitate a slow download, up to the length of the log.

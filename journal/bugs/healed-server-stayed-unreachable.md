# A healed server without a shared room stayed "unreachable"

- **Found by** the tester of the status pages.
- **How it showed.** For up to over 10 minutes after the heal, the status page, `weft doctor` and the metric disagreed with the overview. The next outage was dated from the first.
- **Cause.** A failed dial counted as an outage until the next dial, for which such a server gives no reason.
- **Fix.** `Reachability` ends that outage when status reports show a chain of links, and dates the next from the last such contact. An outage in a shared room still takes precedence.
- **Test.** `ReachabilityTest.reportedContactEndsTheOutageOfAFailedDialAndDatesTheNext`, and the metric in `overview.test.js`.
- **Cost.** None.

# A bundle ended a wiped server's wait for its accounts

- **Found by** the recovery tester.
- **How it showed.** After a round trip of bundles with its replica, a wiped server answered valid tokens with 401.
- **Cause.** The wait for rows ended with the comparison of rooms, which accepts bundles. A bundle carries no server log.
- **Fix.** [One stored state](../log-completeness.md), which only answers over a connection advance.
- **Test.** `LogCompletenessTest.bundlesDoNotCompleteTheLog`.
- **Cost.** A camp without a link refuses registrations for 7 days, unless its operator accepts the loss.

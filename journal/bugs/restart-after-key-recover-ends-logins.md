# A restart after `weft key recover` ended valid logins

- **Found by** the recovery tester.
- **How it showed.** The server restarted in a split before the unlocked records had returned. Tokens got 401 and passwords 403.
- **Cause.** The evidence that records were outstanding was only in memory.
- **Fix.** [One stored state](../log-completeness.md), which an unlock makes incomplete.
- **Test.** `LogCompletenessTest.unlockedLogStaysIncompleteAfterARestartInASplit`.
- **Cost.** An unlock restarts the timeout of 7 days.

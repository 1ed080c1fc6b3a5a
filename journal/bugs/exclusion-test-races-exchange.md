# A test withdrew an upgrade before its server had the emptied exclusion

- **Found by** CI, once.
- **How it showed.** `UpgradeRevocationTest.demotionThatFollowsAWithdrawalRevivesNoUpgrade` got 403 for its withdrawal.
- **Cause.** `awaitValue` exchanges events, and then reads on the creator's server. If that server wrote the empty exclusion in between, the administrator's server still had the earlier one, and was right to refuse.
- **Fix.** The test exchanges events once more. No assertion has changed.
- **Test.** With that order forced, the test gets the same 403 without the exchange, and passes with it.
- **Cost.** None.

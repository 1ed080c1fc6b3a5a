# `/sync` with a lost filter got 400

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, a running client stopped syncing.
- **Cause.** The absent row counted as an invalid filter ID.
- **Fix.** The request is answered without a filter until that returns. The filter itself gets 503 with `M_UNKNOWN`, after which matrix-js-sdk uploads it again.
- **Test.** `LostSettingsTest.syncWithALostFilterIsNoClientError`.
- **Cost.** Such responses are larger, and include what the filter excludes.

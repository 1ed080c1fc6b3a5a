# Key claims stopped the claimant's server for seconds

- **Found by** the client tester.
- **How it showed.** Other users' messages waited for 3 to 22 s, in a split after one request.
- **Cause.** To find a fallback key, the server parsed and validated the user's whole record for each device, twice outside any slice.
- **Fix.** Each pass over a claim parses a record once, and runs in slices. So do the checks of an encrypted room's new members.
- **Test.** `RemoteKeysTest.claimReadsARecordOnlyOnceInEachPass`.
- **Cost.** An invite to an encrypted room parses the invitee's record also if their server is reachable.

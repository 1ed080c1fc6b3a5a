# After a lost key, a server lacked its own users' receipts

- **Found by** the audit tester, on real servers.
- **How it showed.** After `weft key recover`, peers showed a receipt, and its reader saw the messages as unread.
- **Cause.** Only peers had a copy, and they pass on nothing that a replaced key has signed.
- **Fix.** Each shared receipt of a local user is also in the server log, and the server signs a returned one again. Accepting the old key's signature from a peer was rejected, because that key may be stolen.
- **Test.** `DataLossParityTest.answersOutlastTheLoss`.
- **Cost.** One record in the server log for each user and shared room. Like a read marker, it reaches another site within 10 minutes. Rooms of over 250 users share only counts, which are not kept.

# A rebuild dropped the evicted messages behind a gap

- **Found by** the operator tester, on real servers.
- **How it showed.** One bad page in a room whose other server was revoked cost 4,096 of 6,000 messages, which both archives held.
- **Cause.** The pass that sends events again fetched no chunk, and so took each stub for one that every archive had lost.
- **Fix.** That pass fetches them too. It stops at the first row whose archive does not answer, and a later pass continues there. The report counts the stubs that no archive has.
- **Test.** `FinalGapTest.evictedMessagesAreSentAgain`.
- **Cost.** Each chunk is fetched once more.

# A rejoin during a backlog dropped that period's receipts

- **Found by** the client tester.
- **How it showed.** A client read one page after its user had left. After the rejoin it never got the receipts.
- **Cause.** The page omitted receipts, but advanced the room's stream position.
- **Fix.** A former member's page keeps that position.
- **Test.** `ResumedSyncTest.rejoinDuringABacklogDeliversItsReceipts`.
- **Cost.** Such pages repeat the room's account data.

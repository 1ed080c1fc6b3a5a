# A wipe dropped the redaction of a sealed message that a bridge held

- **Found by** the tester of documented caveats.
- **How it showed.** The bridge was down during the seal, and the server was wiped before it returned.
- **Cause.** Retractions are positions on one disk, and the new disk took the message for one that it had never sent.
- **Fix.** When the cursor passes an acknowledged message that is now void, it sends a synthetic redaction.
- **Test.** `ApplicationServiceTest.lostCursorsStillRetractASealedMessage`.
- **Cost.** After a loss, a bridge gets such redactions again, also for messages that it never had.

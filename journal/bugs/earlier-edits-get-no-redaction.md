# Clients kept the earlier edits of a redacted message, and bridges kept all

- **Found by** reading the fix for [held edits](client-keeps-edit-of-redacted-message.md).
- **How it showed.** Only the last 100 edits got a synthetic redaction in `/sync`. A bridge got none.
- **Cause.** A response needs a bound, and had no way to continue. The transactions of services did not use `HeldEdits`.
- **Fix.** An original with more than 100 edits enters a stored queue, and `EditSweeps` adds its edits to the room's retractions, which clients and services read in pages. Services use `HeldEdits` too.
- **Test.** `EditRetractionTest.syncRedactsEachOfVeryManyEdits`, `ApplicationServiceTest.editsOfARedactedMessageGetRedactions`.
- **Cost.** One row for each such original and each of its edits. In a room with relations, a service's transaction waits for the relation index, and can have up to 100 more events.

# A running client kept the edits of a redacted message

- **Found by** the client tester.
- **How it showed.** The server served such an edit as redacted, but a client that already held it kept its text.
- **Cause.** Only the original got a redaction.
- **Fix.** Wherever a sync tells a client of a removal, it adds a synthetic redaction for each edit of that event below the client's position. A list in the room's retractions would have needed a stored queue, because the relation index lags an import.
- **Test.** `EditRetractionTest`.
- **Cost.** Up to 100 synthetic events for a redaction; more [follow in later responses](earlier-edits-get-no-redaction.md). In a room with relations, a redaction extends the relation index, and its chunk of a backlog is sent event by event.

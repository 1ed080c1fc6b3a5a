# Endpoints confirmed the ID of a hidden event

From the project's records. `/holders` and receipts answered 200 for an event that `/event` refuses by the history visibility. An ID is a hash, so that confirms a guess at the text.

**Cause.** They only looked the event up. Read markers did the same, a refused redaction answered 403 in place of 404, and `/unread` named the last event whatever its visibility.

**Fix.** All of them apply the visibility. A moderator may still redact a hidden event, which a report can name.

**Tests.** `ClientDeviationTest`, the four tests on hidden events. **Cost.** `/unread` names no last event if over 2,048 hidden ones end the log.

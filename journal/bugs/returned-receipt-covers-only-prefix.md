# After a wipe, the messages that a user had read in a split were unread again

- **Found by** the tester of the clients.
- **How it showed.** A user read 5 messages in a split, and one message arrived with the heal. After a wipe, `notification_count` was 6, not 1.
- **Cause.** A returned public receipt was stored as a prefix of the new log, which ends before the late message.
- **Fix.** The receipt of a local user also keeps its heads, like a salvaged one, so it covers all their ancestors.
- **Test.** `ReturnedReceiptTest`.
- **Cost.** Until the user's next receipt, counts over that range test each event's ancestry.

# An unsealed message had "Read by" of users from whom it was hidden

- **Found by** the client tester.
- **How it showed.** A receipt passed a void message, and counted for it after the unseal.
- **Cause.** A receipt does not tell whether the message was shown at the time.
- **Fix.** A message that a seal has hidden has no readers.
- **Test.** `read-state.test.js`: "a message that a seal hid…".
- **Cost.** Its true readers are omitted too. It still does not become unread for a user whose receipt has passed it.

# A draft that was sent from one tab stayed in another

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The text looked unsent.
- **Cause.** A tab read the stored draft only at its start.
- **Fix.** A tab clears its box when another queues the same text. Following the stored draft failed: two tabs in use then erased each other's text.
- **Test.** `client/outbox.js`: "a draft that is sent from another tab…".
- **Cost.** None.

# The outbox kept the text of a removed message

- **Found by** the client tester.
- **How it showed.** A message that was sent while its room was closed stayed in the browser's storage after its redaction.
- **Cause.** A saved message left the outbox only when its room's timeline was loaded.
- **Fix.** It also leaves when the sync or the check of its event shows a redaction.
- **Test.** `stale-texts.test.js`: "a redaction deletes the outbox's copy…".
- **Cost.** None.

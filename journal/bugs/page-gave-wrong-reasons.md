# The page gave a wrong reason, or none

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** A search in an encrypted chat found "no message". A message that waited for keys had no mark in the room list. A file that was too large asked to be attached again after a reload. Without the library, texts and files were refused with a general error.
- **Cause.** Each case fell through to a general text. An upload's error was not stored, and a failure to load the library counted as a refusal.
- **Fix.** Each has its own text. A refusal is stored with its upload. Every failure to load the library is temporary, so messages and files stay queued.
- **Test.** `encryption-labels.test.js` and `client/attachments.js`.
- **Cost.** None.

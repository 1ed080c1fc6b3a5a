# A new encrypted chat sent its first text unencrypted

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** A message in the chat's first second left the browser as plain text. The server refused it, and the page then encrypted it.
- **Cause.** The page knew of the encryption only from the encryption event, which a sync can deliver after the room itself.
- **Fix.** The create event marks the chat, which also covers a lost response and other tabs. A chat that is opened with the box ticked is marked too, and so is the room to which an upgrade moves a draft from an encrypted one.
- **Test.** `encryption-labels.test.js`: "a new encrypted chat sends no plaintext…", with and without a lost response.
- **Cost.** One property in the create event.

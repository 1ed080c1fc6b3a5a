# A sender was not told that a member could not decrypt a message

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** A third person without keys was invited. The sender saw only "held by all".
- **Cause.** The page stopped at the first member with a device.
- **Fix.** It checks all, and lists those without one in the plaintext. The sender's row names them. The logout dialog says what an export does not cover. A message for a login that ended beyond a split is still unmarked.
- **Test.** `encryption-labels.test.js`: "a message names the member who has no keys for it".
- **Cost.** One lookup in the key store for each member and message.

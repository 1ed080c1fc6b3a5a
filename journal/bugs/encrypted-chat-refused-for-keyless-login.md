# In a split, an encrypted chat with a user who had only logged in was refused

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The page said that the server had none of their keys.
- **Cause.** The page created keys at their first use.
- **Fix.** A login creates them. A logout asks about them only if the user has an encrypted room.
- **Test.** `encryption-labels.test.js`: "in a split, an encrypted chat starts…".
- **Cost.** Each browser downloads 1.9 MB from its own server after its first login, in the background.

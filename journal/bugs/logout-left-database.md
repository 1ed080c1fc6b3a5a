# A logout left a database named after the user

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The browser listed it, empty.
- **Cause.** The logout cleared the stored files, but kept their database.
- **Fix.** It deletes the database.
- **Test.** `client/attachments.js`: "…a logout leaves no database of the user".
- **Cost.** None.

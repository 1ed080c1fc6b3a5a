# The page misdescribed the removal of an edit, and an edit of a removed message

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** "Remove this message" on an edit's row only undid the edit. An edit of a removed message was "Saved", and never shown.
- **Cause.** The dialog had one text, and the outbox did not look at the original.
- **Fix.** The dialog says that it undoes the edit. The outbox refuses an edit of a removed message, and offers its text as a new draft.
- **Test.** `client/relations.js`: "removing an edit says…".
- **Cost.** One request before each edit.

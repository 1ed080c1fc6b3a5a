# The page showed the edits of a removed or invisible message

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The messages near a search result had the full text of a removed message's edits. A guest saw the edit of a message from before their invite. A search gave an edited message twice, or without the word.
- **Cause.** The page showed an edit as a message of its own unless it had the original. Search treated each version as a result.
- **Fix.** An edit's row has no text of its own without a visible original, and a redaction clears the loaded edits. A match counts only for the current version, and is shown as its message.
- **Test.** `client/relations.js`: "search shows each message once…".
- **Cost.** A word that an edit has replaced is no longer found.

# An edit of an expired message counted as read, but was never shown

- **Found by** the clients tester.
- **How it showed.** The author saw "Read by 1" on an edit. The reader's page showed only "Edited this message", and the search did not find the text.
- **Cause.** The web client showed an edit's text only in the quotation of its original, which had expired. A row without any text counted as seen, also while the original was loading.
- **Fix.** If the server does not serve the original, the edit's row and the search show the edit's own text. The server itself withholds the edits of [redacted and invisible messages](../../docs/spec/history.md). An edit is not seen while its original is loading.
- **Test.** `read-state.test.js`, "an edit of an unavailable message is read only when its row shows its text, which the search finds".
- **Cost.** Each edit of such a message shows its text, the obsolete ones too, in the order of the history.

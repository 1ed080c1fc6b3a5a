# An edit counted as read although its row was truncated

- **Found by** the client tester.
- **How it showed.** "Read by" appeared for a text of which the reader's screen had three lines.
- **Cause.** The row of an edit shows the text as a quotation, and quotations are clamped.
- **Fix.** The quotation of an edit is shown whole.
- **Test.** `stale-texts.test.js`: "the row of an edit has its whole text".
- **Cost.** Longer rows.

# The Late tab kept an old page, and its count never cleared

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** After the next heal the tab opened at its second page. Reading all entries changed nothing.
- **Cause.** The page tokens outlived the tab, and only the timeline recorded what was on the screen.
- **Fix.** Leaving the tab returns it to the first page. Its rows count as seen.
- **Test.** `read-state.test.js`: "the Late tab opens with the newest arrivals…".
- **Cost.** None.

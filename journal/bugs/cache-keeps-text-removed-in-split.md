# The page's cache kept a text that was removed beyond a split

- **Found by** the client tester.
- **How it showed.** The page was closed during the heal. Its next start kept the removed text in the browser's storage.
- **Cause.** The page took a room for unchanged if the first window ended with the event that it had last received. A late redaction precedes that event in the history.
- **Fix.** A window names its end position in the log, and the page also compares that.
- **Test.** `stale-texts.test.js`: "the first sync deletes…".
- **Cost.** About 38 bytes for each window. The page loads a cached room again after an event that no sync shows, such as a merge event.

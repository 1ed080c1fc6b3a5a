# Messages of one long word froze the page

- **Found by** the tester of the clients.
- **How it showed.** Opening a room with 20 Arabic words of 30,000 letters blocked the page for 65 s. With the fix it takes 2 s.
- **Cause.** The time to break a word across lines grew faster than its length. That Chromium shapes the remainder again for each line is inferred, not profiled.
- **Fix.** `h` puts a `<wbr>` after every 200 characters of a word, in the text of every element, so quotations, polls, names and topics are covered too. Copied text and links do not change.
- **Test.** `web/test/client/rooms.js`: "a long word is laid out in parts, and keeps its text".
- **Cost.** A line can end early inside a word of over 200 characters.

# A room set to mentions only showed "Read by" on unseen messages

- **Found by** the tester of clients, on real servers with Chromium.
- **How it showed.** A reader saw about 30 of 100 messages, the first with a mention. All 100 had "Read by".
- **Cause.** The page lists 20 unread messages. Once those were seen, it compared the number of seen messages with the server's count, which follows push rules and was 1.
- **Fix.** That comparison only makes the page load a longer list, of twice the seen messages. The receipt needs a complete list without an unseen message.
- **Test.** `skipped-messages.test.js`: "in a room that notifies only of mentions…".
- **Cost.** A reader who has seen over 20 unread messages without reaching the end of the chat, as in the Late tab, loads them again.

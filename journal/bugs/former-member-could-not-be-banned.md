# The page could not ban or seal a user who had left

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The People tab did not list them.
- **Cause.** It listed only joined, invited, banned, sealed and promoted users.
- **Fix.** Moderators see former members after the others.
- **Test.** `client/moderation.js`: "a user who was kicked or has left…".
- **Cost.** None.

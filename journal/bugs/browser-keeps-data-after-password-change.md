# A browser kept drafts and keys after a password change on another device

- **Found by** a tester of the web client.
- **How it showed.** The browser showed the login form, and still stored the drafts, unsent messages and room keys.
- **Cause.** The page keeps those when a login ends, and could not tell why it had ended.
- **Fix.** The server records which tokens the user's password change has ended, and says so in their 401. The page then deletes what a logout deletes. An operator's reset deletes nothing: a user who has forgotten the password may have the only keys in that browser.
- **Test.** `encryption-labels.test.js`: "a password change on another device…", and `LoginTest.passwordChangeAndResetLogOutDevices`.
- **Cost.** One replicated row for each ended login. A browser that never reaches the server again keeps its data.

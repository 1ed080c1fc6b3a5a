# The web client's kick in a catch-up undid a promotion

- **Found by:** independent testing of the clients.
- **Symptom:** After a heal on a slow link, a kick of a moderator removed the level of a user whom the other side had promoted.
- **Cause:** A kick or an unban also edits the power levels, except in a split. The page saw a split only in `unreachable`, so the edit was concurrent with the backlog.
- **Fix:** A catch-up, a recovery and a status that is not yet loaded count as a split, also for the warning of a promotion or demotion.
- **Test:** "a kick demotes nobody if the page notices a catch-up while its dialog is open", in `web/test/client/membership.js`.
- **Cost:** In those periods a kicked moderator keeps the level, as the dialog says.

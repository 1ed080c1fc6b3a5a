# A ban in the People tab undid the other side's promotions

- **Found by:** a reviewer of the client fixes.
- **Symptom:** After a ban of a moderator in a split, a user whom the other side had promoted lost the level, and their ban and redaction were canceled.
- **Cause:** The page wrote the whole power levels before the ban, and that event won the key.
- **Fix:** A ban is one member event again. The unban demotes instead, unless a server of the room is unreachable; its dialog then says that the rights remain. **Open:** a kick, a demotion and a promotion in a split still replace concurrent power levels, and so does an unban in a split that the server has not yet noticed. The first three dialogs warn of that. A kick without a demotion was rejected, because the user could rejoin a public room as a moderator. Writing the promotion again after the heal would not restore the user's canceled events. A full fix needs a merge of power levels by entry.
- **Test:** "a ban and an unban of a moderator in a split" in `web/test/client/membership.js`. "a kick of a moderator in a split" is expected to fail.
- **Cost:** A moderator who is unbanned in a split, or with another client, keeps the level.

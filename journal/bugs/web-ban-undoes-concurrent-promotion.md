# A ban in the People tab undid the other side's promotions

- **Found by:** an independent review of the client fixes.
- **Symptom:** After a ban of a moderator in a split, a user whom the other side had promoted lost the level, and their ban and redaction were canceled.
- **Cause:** The page wrote the whole power levels before the ban, and that event won the key.
- **Fix:** A ban is one member event again. A kick or an unban demotes, unless a server of the room is unreachable; its dialog then says that the rights remain. The kick at first demoted in a split too, because its target can rejoin a public room. But that could cancel other people's changes, and Ban and Demote are beside it. **Open:** a demotion and a promotion in a split still replace concurrent power levels, which their dialogs say. So do a kick and an unban in a split that the server has not yet noticed. Writing the promotion again after the heal would not restore the user's canceled events. A full fix needs a merge of power levels by entry.
- **Test:** "a ban and an unban of a moderator in a split" and "a kick of a moderator in a split" in `web/test/client/membership.js`.
- **Cost:** A moderator who is kicked or unbanned in a split, or with another client, keeps the level.

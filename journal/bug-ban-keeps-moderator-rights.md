# A ban in the People tab kept a moderator's rights

- **Found by:** the client tester, by reading the code.
- **Symptom:** After an unban and a join, the user was a moderator again.
- **Cause:** Only the kick demoted.
- **Fix:** A ban demotes first too, and its dialog says so.
- **Test:** "a kick or a ban demotes a moderator" in `web/test/client/membership.js`.
- **Cost:** One more event.

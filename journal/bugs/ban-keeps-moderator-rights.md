# A ban in the People tab kept a moderator's rights

- **Found by:** independent testing of the clients, by reading the code.
- **Symptom:** After an unban and a join, the user was a moderator again.
- **Cause:** Only the kick demoted.
- **Fix:** The unban demotes first, and its dialog says so. A demotion at the ban [undid concurrent promotions](web-ban-undoes-concurrent-promotion.md).
- **Test:** "a kick or an unban demotes a moderator" in `web/test/client/membership.js`.
- **Cost:** One more event.

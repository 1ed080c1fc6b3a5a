# A plain kick was shown as a conflict between servers

- **Found by:** an independent review of the client fixes.
- **Symptom:** A page that was closed during a kick, an invite and its withdrawal said that a conflicting change had canceled the membership.
- **Cause:** Any withdrawal of an invite after a known join counted as a canceled join.
- **Fix:** It counts only if the update has no event that ended the join. Otherwise the notice names that event. A cached arrival index, which a restore can reuse, shows that an event precedes the join only if the timestamps agree.
- **Test:** "a closed page reports a kick" in `web/test/client/membership.js`.
- **Cost:** None.

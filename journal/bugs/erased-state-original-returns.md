# An erased topic or display name returned with its original

- **Found by** a tester of the fixes, on real servers. The [fix of DATA-59](canceled-redaction-erases-current-original.md) caused it.
- **How it showed.** Another server's moderator redacted a state event, and its origin erased it. A rebuild sent it again without its text. A restore of an earlier backup on a new disk then showed the text on all servers.
- **Cause.** `ReissueReview` erased a state original only if its copy had a proof. The copy of a remnant is an ordinary event.
  An erased state event that the rebuild abandoned, such as a topic that another server had changed, had no record of its erasure at all.
- **Fix.** The origin also erases an original whose copy has only its remnant. `EventReissuer` stores the erasure code of an abandoned one.
- **Test.** `ReturnedStateErasureTest.originalWhoseCopyIsItsRemnantIsErasedAgain` and `erasedOriginalWithoutACopyIsErasedAgain`.
- **Cost.** A rebuild also drops the text of a state event whose redaction is in quarantine. Its original then loses the text too, even if a heal cancels that redaction.
- **Limit.** The code of an abandoned event needs the server log. [A late member](late-member-returns-erased-topic.md) can return that event too.

# A canceled redaction erased a state event that returned after a rebuild

- **Found by** a tester of the fixes, on real servers (DATA-59).
- **How it showed.** A state original had returned after a rebuild. A moderator's redaction and a restart of its origin erased it without a quarantine, and it stayed empty although a heal canceled that redaction.
  The same happened without a redaction, if the heal canceled a later topic.
- **Cause.** `ReissueReview` erased a state original as soon as it was not current, or its copy was hidden. A merge can undo both.
- **Fix.** The origin erases a state original only once it has erased the copy. Redactions apply to both, so the copy's quarantine covers the original.
- **Test.** `ReissueDuringSplitTest.canceledRedactionLeavesTheTextOfACurrentOriginal` and `canceledTopicLeavesTheTextOfTheOriginalThatItReplaced`.
- **Cost.** The timeline shows such a change twice with its text. Before, one of the two was shown as removed.

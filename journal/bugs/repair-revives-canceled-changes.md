# The repair after a returned original revived canceled changes

- **Found by** the tester of the data fixes.
- **How it showed.** A heal canceled the ban and the room name of a concurrently demoted moderator, who was later promoted again. A restore returned the original of an unrelated topic, and the server wrote both again.
  In the other direction, a returned ban or demotion rightly canceled its target's promotion and redaction from the split, and the repair wrote those again in the name of its sender.
- **Cause.** `ReissueConflicts` tested whether a duplicate had caused a difference only before it used a substitute sender. It also took every event before the copies for one that follows the originals.
- **Fix.** Every change must win in the state without the duplicates. Those are the originals if the change follows a copy, and otherwise the copies. Redactions have the same rule.
  A power event that follows an original cannot be in that state. If it is concurrent with a change, it forbids a substitute, and forbids the repetition if it revokes the sender's right.
- **Attribution.** An event in the name of a user who never made the change is a wrong answer. It remains only where the alternative loses a ban or a right, or shows redacted text. A substitute omits the reason of a membership.
- **Test.** `ReissueDuringSplitTest`, `ReissuedStateTest.noEventIsWrittenInAnotherNameForASetting`.
- **Cost.** A name, a topic or a custom setting that only a substitute could repeat takes its merged value (`ReissuedStateTest.actionOfAModeratorWhoWasDemotedAfterItStays`).

## Open

The copy of a demotion or a ban follows whatever the heal has delivered, so it does not cancel its target's changes from the split (`copyOfABanCancelsAPromotionOfTheSplit`).
A copy would have to cite only the events that its original followed, and the destroyed events were the only record of those.

| Attempt | Result |
|---|---|
| The copy cites only the head of the server's own chain | It cancels nothing: that head already follows the heal |
| The copy forks the chain at the last event before the gap | It cancels the promotion of the split. It also cancels one that the server had received before the ban, in the destroyed segment (`copyOfABanLeavesAPromotionThatPrecededItsOriginal`) |

The second attempt was not kept, because it undoes ancestors (P6), and so would lift bans too. After the heal a peer returns both promotions alike.
Timestamps cannot separate them: the split can start at any time within the gap, and the target's server chooses them.

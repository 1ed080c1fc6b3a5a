# Non-members pull erasure proofs

## Problem

Members pushed each proof to departed servers and recorded the delivery. A rollback of the recipient's volume made that record false, and no member knew of a server that had fetched the room without joining.
A second mechanism fetched a server's own proofs after a suspected loss.

## Options

The rejected ones were rejected by reasoning, and have no measurements.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who stores the progress? | The sender | It does not roll back with the texts | The requester, for each source |
| How does a request name the copy? | By its tips | The source must walk their past, which a hostile requester can make long, and one unknown tip hides everything | By each branch's head |
| | By whole heads | About 70 bytes for each of 400 origins, daily | 8 bytes of each ID, which also show that the requester holds the event |
| What validates a cursor? | The event ID at its position | A departed server may not learn that ID, and a copy that has grown needs earlier proofs | A hash of that ID and of the heads |
| Who is asked? | Fixed members | They can die, leave or lie | A top-level server, and another member at random |
| How soon? | Daily only | An author's deletion would stay readable for a day | Notices too, which are kept only in the heap |

On real servers, an author's deletion reached a departed server after 5.3 s, in both directions between this release and 1b6777a5. `ErasureChurnTest` passed 400 seeds.

## Wrong guesses

- The pull was to delete the inference of what a departed server holds. Notices need it, or every deletion would dial every former member. So do earlier releases, and bundles that travel one way. The code is no shorter than before, but no result depends on a sender's stored state.
- A cursor that is taken from any answer skips proofs when a late bundle follows a restore. An answer therefore names the hash of its request.

## Limits

- A cursor stays valid if a restored source has the same event at the same position, the same positions for all heads, and other erasure events before it. Another source then supplies those proofs.
- A server loses its disk, restores a backup, and every server that it reaches runs d310361 or earlier. Such servers neither list proofs nor store a server log, and send a departed server nothing after its removal.
  It then has the same data and receives the same bytes whether or not a text was erased, until one of them is upgraded: `IncompleteRoomErasureTest.departedOriginErasesAgainAfterRecoveryFromEarlierRelease`.

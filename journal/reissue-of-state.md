# Which state a rebuild signs again

## Problem

A rebuild signs the local events behind a final gap again. If an original returns later, the room has one change twice, on concurrent branches, and 485 lines repair the merge.
Three High issues had this cause: a returned restriction cancels later joins (DATA-47), a copied ban cancels nothing of the split (RIGHT-31), and a canceled redaction erased a topic (DATA-67).

## Options

| Option | Verdict |
|---|---|
| Sign no state again, and tell its authors | Ends all three, and deletes the repair. A ban behind the gap would then bind only on the rebuilt server, until its author repeats it |
| Sign only restrictions again, and delete the repair | Tried by disabling the repair. A returned restriction is still concurrent with whatever lifted its copy, and the stricter value wins: in `ReissuedStateTest` a later promotion fell from 50 to 10, and a reopened room closed again. DATA-47 and RIGHT-31 are about restrictions, so both would stay |
| Sign only restrictions again, and keep the repair | Ends only DATA-67, deletes nothing, and loses every promotion, invite and name behind the gap. Not built |
| Keep signing all state, and erase nothing for a redaction that no server has confirmed | Built |

## Result

The copy of a redacted state event still omits the text. Its row says if that was only for a waiting redaction, and the original then keeps its text until that redaction is confirmed.
An abandoned event also stops restricting once the room holds it: the origin had gone on hiding a message that the other servers showed.

DATA-47 and RIGHT-31 end only with the first option. It needs a notice to the authors from the rebuild, which has no path to the client API yet, and a decision that a ban may wait for its author.

# A notice that preceded its target was forgotten

Found by an independent review of the fixes. A banned server got a notice during its catch-up, and the text later from a lagging member. It kept the text.

## Cause

The recipient settled a notice whose target it lacked.

## Fix

The receipt is unsettled while the recipient is joined in its own state or knows of missing events, so the sender repeats the notice. A target that is concurrent with the removal is settled once the removal has arrived.

## Test

`ProofNoticeTest.noticeThatPrecedesItsTargetIsRepeated`.

## Cost

The sender's later notices to that server wait too.

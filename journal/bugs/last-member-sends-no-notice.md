# A member that left after an erasure sent no notice

Found by an independent review of the fixes. An author redacted a message and left a second later. A server that had left earlier kept the text.

## Cause

`ProofNotices` required that the sender was joined.

## Fix

A server sends the notices of its own erasure events also after it has left.

## Test

`ProofNoticeTest.authorSendsNoticesAfterLeaving`.

## Cost

A server that has left dials others that have left until they answer.

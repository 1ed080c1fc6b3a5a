# After a rebuild, an outdated replica returned acknowledged to-device messages

- **Found by** a review of the server log.
- **How it showed.** A replica that had been down delivered them again, although the damage had touched no queue.
- **Cause.** A rebuild dropped the numbers by which the disk recognizes its deleted messages.
- **Fix.** A rebuild keeps them, unless damage may have removed a row of a queue.
- **Test.** `ConsumedChunksTest.acknowledgedMessageStaysDeletedAfterARebuildThatLosesNoRow` and `messageThatDamageHasRemovedReturns`.
- **Cost.** After damage to a queue, messages can still be delivered twice.

# A room whose only other server was revoked had no copy

- **Found by** the recovery tester.
- **How it showed.** A wipe lost the whole room, although a replica was current and `weft doctor` had no warning.
- **Cause.** Each joined server counted as a holder.
- **Fix.** One that is revoked, or has been unreachable for 24 hours, does not count. Silent rooms are reviewed too. `weft doctor` also warns if the last replica is gone.
- **Test.** `SoleRoomCopyTest.roomWhoseOtherServerIsRevokedSurvivesAWipe` and `silentRoomEntersTheLogOnceItsOtherServerIsRevokedOrUnreachableForADay`.
- **Cost.** After a split of a day, the whole history of a room without a reachable member enters the log, and stays there.

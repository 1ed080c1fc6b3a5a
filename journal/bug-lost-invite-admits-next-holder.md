# A lost invite admits an account's next holder (open)

Found by the tester of the account fixes; d310361 has it too. A restore in a split loses a delivered invite. The user is deactivated and reactivated for another person, who then joins the private room on that invite.

**Cause.** Only its timestamp tells such an invite from a new one, and that cutoff ends with the recovery. A recovery fetches no room in which the server has only an invite.

**Tried.** A cutoff without an end declined new invites from [slow clocks](bug-reactivation-declines-new-invite.md). Keeping it only for the rooms that the server lacks when the recovery ends is untried.
A reactivation after the recovery would need it too.

**Test.** `ReactivationTest.lostInviteThatArrivesAfterTheRecoveryIsEnded`, expected to fail.

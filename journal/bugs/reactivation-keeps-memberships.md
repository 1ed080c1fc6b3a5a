# A reactivation cancels the leaves of a deactivation

Found by independent testing of earlier suspicions. A user who was deactivated and reactivated on a low disk kept all rooms.

**Cause.** The sweep examines only the users who are deactivated at that time. **Fix.** A reactivation is refused while the user has a membership or an invite.

**Test.** `PendingInviteTest.reactivationIsRefusedUntilTheUserHasLeft`. **Cost.** The operator may have to repeat the command.

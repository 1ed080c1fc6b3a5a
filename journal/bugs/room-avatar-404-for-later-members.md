# Later members get 404 for the room's avatar

Found by independent testing of earlier suspicions, in rooms with restricted history.

**Cause.** The right to a file followed the timeline alone. **Fix.** A citation in the state that the user may read counts too. The avatar in an invite is still refused before the join.

**Test.** `MediaTest.laterMemberGetsTheCurrentAvatarAndNoEarlierOne`. **Cost.** None.

# A heal that canceled a kick undid the user's confirmed leave

Found by independent testing of earlier suspicions. A kicked user called `/leave` and `/forget`. The heal canceled the kick, and the user was joined again.

**Cause.** The authorization rules refuse a leave after a kick or ban, so `/leave` answered 200 and recorded nothing. No test of the membership endpoints had a split.

**Fix.** `DeferredLeaves` stores the request, also of a `/forget` alone, and writes the leave if a join or invite from before it becomes current. A new join deletes the record.

**Test.** `DeferredLeaveTest`.

**Cost.** A new table, `DEFERRED_LEAVES`, which d310361 ignores. The user is joined for up to a second after the heal. The record is local, so a wipe or an older backup loses it.

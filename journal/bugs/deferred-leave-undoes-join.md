# A stored leave evicted a user whose later join was confirmed

Found by an independent review of the deferred leaves. A kicked user called `/leave`, and later `/join`, which waited for a heal that canceled the kick. The join returned 200, and the server then wrote the leave.

**Cause.** The join found the user joined and wrote nothing, and only a newer join event deleted the stored leave. No test had a join between the heal and the check.

**Fix.** A successful join deletes the record, through `/join` or the state endpoint. While the join waits, the leave is not written, since that would make the join fail; if the join fails, it is.
Declining a remote invite after a kick now stores the leave too.

**Test.** `DeferredLeaveTest`.

**Cost.** None.

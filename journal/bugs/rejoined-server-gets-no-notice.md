# A former member that rejoined in a split kept erased texts

**Found by** independent testing of the core, with random churn on real servers. A server left, rejoined in a split and fetched a text. It then left again, or the merge dropped its join. It never erased the text.

**Cause.** A sender skipped every target that followed the recipient's last known removal, and stored its cursor. A later removal did not rewind the cursor, an old leave hid a dropped join,
and of concurrent removals only the last stored one counted. The texts that followed a dropped join on its own side got no notice either.

**Fix.** `MembershipChanges` lists a server's joins, ends of joins and declines, whatever resolution made of them. A target gets a notice unless it follows all of them, or if a user with a dropped join is joined at it.
The cursor stores the newest change, and a newer one starts it again.

**Tests.** `FormerMemberErasureTest`, and `ErasureChurnTest`. No random test had looked at the texts of former members.

**Cost.** Each change makes the senders read the room's erasure events again. A server with two concurrent changes learns the IDs of erased events that follow only one of them.

# A user's returned message marked a late mention as read

- **Found by** the tester of the operator's tools.
- **How it showed.** A user wrote in a split, and a mention arrived with the heal. After a restore, a rebuild or a wipe, `highlight_count` was 0.
- **Cause.** An own message marks all before it in the local log as read. Returned events have the order of the member that sends them.
- **Fix.** A returned message marks only its ancestors, which are what its server held when it was written. The latest one of each user, thread and branch is stored.
- **Test.** `UnreadCountTest.returnedOwnMessageMarksOnlyItsAncestorsAsRead`.
- **Cost.** The table `RETURNED_MESSAGES`, and two writes for each returned message. Counts over the returned range test each event's ancestry.
- **Checker.** The record check's upper bound of `K20_unread_count` had the same rule, and refused the right count. After a data loss it now takes only an own message's ancestors as read.

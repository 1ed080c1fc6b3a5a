# An edit stayed on the disks if an earlier release had erased its original

- **Found by** the review of the erasure of edits.
- **How it showed.** The edit was hidden, but stored, exported and backed up.
- **Cause.** Only a new erasure queued the search for edits.
- **Fix.** The first start of this release scans the redactions once, and queues each own message that is erased.
- **Test.** `EditErasureTest.editOfAMessageThatAnEarlierReleaseErasedIsErased`.
- **Cost.** One background scan and one marker row.

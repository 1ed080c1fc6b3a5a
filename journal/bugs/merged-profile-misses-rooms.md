# Rooms did not show a merged profile

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, a user changed the display name. The lost avatar returned to the profile, but not to the member events.
- **Cause.** Only a client's request updated member events.
- **Fix.** A merge that changes a profile updates each member event that has either version from before the merge.
- **Test.** `RestoredProfileTest`.
- **Cost.** One member event in each such room.

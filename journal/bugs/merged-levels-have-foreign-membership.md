# Merged power levels had the membership of another event

- **Found by** CI.
- **How it showed.** `/event` gave the synthetic event of merged levels an `unsigned.membership`, which every other endpoint omitted.
- **Cause.** Synthetic events get no membership, and are recognized by their lack of a position. This one borrows the position of the last stored levels event.
- **Fix.** `/event` adds the membership only to a stored event.
- **Test.** `ClientLevelsTest.mergedLevelsAreOneSyntheticEventThatCanBeEdited`.
- **Cost.** A second lookup of the event's ID.

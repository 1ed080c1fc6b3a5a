# A pack started again at each source that short contacts reached

- **Found by** the simulator's flapping runs.
- **How it showed.** A camp received most of one pack three times, from three servers of a hub.
- **Cause.** Only the room's next stream could resume from another source's part. A neighbor's stream often was that one.
- **Fix.** Each stream resumes from the longest part that its source has not refused. A part stays until its pack is complete, and the stream of a silent source counts as interrupted.
- **Test.** `FlappingLinkTest.packResumesFromTheLongestPartOfAnySource`.
- **Still open.** Sources whose packs differ in their bytes, and different receivers, share no part. Nothing makes a contact return to the pair that has made most progress:
  8 of 120 runs exceed P4's 1.5 copies, against 10 before (`gapCrossesAFlappingLinkWithinItsBound`).
  Most of those had [another cause](resumed-pack-is-rebuilt-with-other-bytes.md).
- **Why the bytes differ.** In seeds 70 and 77, the six servers of a hub hold the same history as packs of the same length, in six different forms. Each logged the hub's concurrent joins in its own order,
  and the first 200 bytes list them. A join takes whichever source connects first in a contact, and leaves it after 8 s for the server that it names, so it collects a part of each form.
  Not built: returning to the source of the longest part. It would not help the other direction of those runs, where each contact brings another receiver.
- **Cost.** None; the limit of 7 MiB is unchanged.

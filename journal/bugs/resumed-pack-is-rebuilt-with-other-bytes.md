# A source could not resume the pack that it had begun itself

- **Found by** the offsets of the chunks in the simulator's flapping runs.
- **How it showed.** A transfer at 239 of 309 kB began again at 0, between the same two servers. 8 of 120 runs exceeded P4's 1.5 copies.
- **Cause.** A stream first sends a pack in the form in which its server received it, but built it anew for a resumption. A built pack lists its external parents in the order of the local log, so 66 bytes differed.
  A stored pack of few events was also built anew once the log had grown past it, however large it was.
- **Fix.** A resumed stream takes the stored or cached pack if that has the requested number of events. A pack of several chunks is never too small to be reused.
  So the servers of a site also offer the same bytes, and one can continue the part of another. 1 of the 120 runs still exceeds the bound, and none of 138 further ones.
- **Test.** `FlappingLinkTest.packResumesFromASourceThatHasReceivedIt`.
- **Still open.** Different receivers share no part, so three that take turns get 3.4 copies. And a stall timeout that expires over several contacts adds a further pair to the link (`gapCrossesAFlappingLinkWithinItsBound`).
  A pack of under 128 KiB is only cached, and starts once more if the cache drops it.
- **Cost.** Adjacent packs of over 16 kB and under 256 events are no longer merged, which costs a signature each.

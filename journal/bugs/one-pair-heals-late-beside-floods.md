# Sides that one pair joins heal late beside floods (open)

- **Found by** a sweep of generated networks (HEAL-14).
- **How it shows.** Network 700180 heals in 42 s, for a target of 29. Its file with `--seed` 1, 2 and 3 takes 65, 28 and 62 s, so two of those break P4. All figures are from one simulated run each.
- **Main cause.** Four servers are hostile, and three of them send events with invented parents. Without the four, the heal takes 19 s, with its three necessary crossings. So the target is not wrong.
  Hostile servers' bytes are 1.4 of 2.8 MB in the direction that is full, and 2.8 of 4.2 and 4.4 MB in the two runs that break P4.
  In the trace, s44 keeps sending to s11 on a stream that s11 closed 40 s earlier. `StreamBuffers.checkUnrequestedChunk` must tolerate that for up to 40 s and then 256 KiB, because an honest peer's chunks can be in flight on a full link.
- **A second cause.** s31 starts a fetch from the other site for a small gap. The large gap arrives during its lease, and 400 kB cross beside the tree's copy. `RoomFetcher.compareSupply` ends such a fetch only once the own site leads.
- **Attempt.** End a fetch that began for a small gap at its first large pack, if the server is not its site's top one and a neighbor there reports the gap. That saved 250 kB in the direction with spare capacity, and 1.3 s. The other three runs did not change, so it was not kept.
- **Not tried.** A shorter tolerance for closed streams. It would close honest connections behind a long queue.
- **Test.** `LateHealTest.sidesThatOnePairJoinsHealWithinTheirTarget` is expected to fail.

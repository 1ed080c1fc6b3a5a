# A camp fetched many copies of a pack that was already arriving

- **Found by** seed 103 of `FlappingRun`: a hub of six, a camp of three, 64 kbit/s and contacts of 12.8 s. It took 14 contacts in 0.5.0, and was unfinished at its bound of 27.
- **How it showed.** The camp started 42 `stalled_source` fetches from the hub, and none in 0.5.0. Up to 15 packs shared its downlink in one contact, mostly of the same room.
  That room took 26 contacts, and a join had received 76 of its 309 kB by then.
- **Cause.** The stall timeout on a busy link had been [lowered from 160 to 30 s](../dial-and-fetch-deadlines.md#a-queued-room) unless the *candidate* was at a camp. But a camp's downlink is thin too.
  Only a whole pack restarts the timeout, and one of 276 kB takes 35 s of that link. Each further fetch slowed the others, so the timeout expired again.
- **Wrong guesses.** That the seed depended only on timing, because it passed in two of seven builds. The dial budget, late handshakes and the link's priorities were suspected too, but this timeout alone restores the result.
- **Fix.** The 160 s apply if either site is a camp. Seed 103 takes 13 contacts and 4 such fetches.

  | Simulated, with P4's 1.5 copies | Runs over the bound, before | After | Sum of contacts, before | After |
  |---|---|---|---|---|
  | Seeds 1 to 150 | 4 | 0 | 885 | 826 |
  | Seeds 151 to 300, first run after the fix was chosen | 2 | 0 | 743 | 693 |

  34 runs take fewer contacts, and 12 take more, by up to four.
- **Test.** `FlappingLinkTest.gapOfARandomRunCrossesAFlappingLinkWithinItsBound`.
- **Cost.** As in 0.5.0, a false report can delay a camp's fetch by 160 s while its link is busy. Between larger sites the limit stays 30 s.
- **Still open.** A site of four or more servers behind such a link keeps the 30 s, and no run covers that. [Different receivers share no part of a pack](resumed-pack-is-rebuilt-with-other-bytes.md), and seed 115 takes 22 of its 23 contacts.

# A canceled ban protected the other changes of its banned sender

Found by independent testing of the ranked replay. In a split, two newly promoted administrators banned each other. The heal canceled one ban and kept the other, but the banned user's other bans and join rule stayed.

**Cause.** The two bans canceled each other in the round's first trial. The kept sweep then canceled one, which ended the cycle. The next trial only admits its events, so the remaining ban removed nobody in it, and its target's events became effective with it.

**Fix.** If the kept sweep makes the remainder smaller, the round repeats its first trial with the remainder, once. Up to eight repetitions changed the outcome of the independent test's check on none of 51,572 random splits.

**Cost.** A round has at most seven sweeps, not five. It still has one if its whole batch stands.

**Test.** `LostLevelsTest.canceledBanProtectsNoOtherBanOfItsSender`.

| Failures | Before | After |
|---|---|---|
| `DeputySplit` with cycles, on the seeds 8,000,000 to 8,039,999, which no rule was tuned on | 27 | 24 |
| The other properties of the core, on those seeds | | As many |
| An independent fuzzer's 39,317 random splits: a ban and a concurrent change by its target are both in the state | 45 | 28 |

The ten smallest of the 28 have a cycle that no kept sweep ends, such as mutual bans, or a ban by a user below its target's lost level.

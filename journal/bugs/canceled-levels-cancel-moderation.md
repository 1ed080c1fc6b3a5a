# Canceled power levels canceled the other side's moderation

Found by independent testing of the [witness fix](banned-user-fork-cancels-witness.md), whose regression it was. In a split, a newly invited administrator demoted a moderator, and the other side kicked the inviter.
The heal canceled the demotion, and also the moderator's ban and topic. A ban whose sender's join was canceled likewise stayed a witness.

**Cause.** A round's second sweep admitted the whole batch, and its verdicts were kept. Step 4 applied the demotion before step 5 canceled it.

**Fix.** A sweep that admits undecided events is only a trial: it selects the events that become effective, and its verdicts are discarded. Every kept sweep applies only effective events, which nothing cancels.

**Tried.** Admitting only the events that stand in a sweep with the first trial's survivors, and keeping the next sweep. That passed the independent test's cases, but an admitted witness can cancel the invite of an admitted demotion's sender,
and the demotion then still cancels a ban (`LostLevelsTest.levelsThatAWitnessCancelsThroughAnInviteCancelNoBan`).

**Cost.** A round has at most five sweeps, not three. It still has one if its whole batch stands. Winning levels and a witness that cancel each other in the second trial both stay.
No released room has the ranked replay, so no verdict of a released store changes.

**Tests.** `LostLevelsTest.canceledLevelsCancelNoBan`, `eventWithACanceledJoinIsNoWitness`, and `ForkPropertyTest.canceledEventsCancelNoOtherEvent`, which resolves a split with and without one more event.
No earlier property compared a history with and without a canceled event, and `HealPropertyTest` cancels no join.

| Failures on the seeds 7,000,000 to 7,059,999, which no rule was tuned on | Before | After |
|---|---|---|
| The new property | 71 | 1 |
| The same, if deputies can also remove or promote inviters | 243 | 45 |
| `RevocationProperty`, without lost demotions and seals | 5 | The same 5 |
| Forks of a banned user | 2 | The same 2 |
| The other properties of `ForkPropertyTest`, and `HealPropertyTest` | 0 | 0 |

**Open.** A canceled event can still change which other events are canceled (`ForkPropertyTest.canceledEventsDecideNoCycleOnRareSeeds`). In the failures that were examined, it did so in one of these ways:

- It is active in the first trial, and so decides between two other events that cancel each other.
- It is the power levels' winner in step 4 of the sweep that cancels it, and so selects the winning lineage and *V*. Seed 7,048,086 is such a case.
- It causes one more sweep, in which such a winner no longer shields an event from live power levels.

Running step 5 before step 4 in the first trial is no remedy, because a fork's ban of an inviter would then cancel the winning levels. That was reasoned, not run.

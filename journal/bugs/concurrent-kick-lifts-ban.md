# A moderator's concurrent kick lifted the creator's ban

Found by independent testing of merges. One side of a split banned a user, and the other kicked that user, who joined again. After the heal the user was joined.

**Cause.** A kick and an unban are the same event. The replay puts the lower rank last, so the kick read the ban and was accepted as an unban.

**Fix.** Stored verdicts cannot change, so the ban's server writes the ban again ([docs/spec/resolution.md](../../docs/spec/resolution.md#repairs)). The same code repeats kicks, demotions
and seals. A concurrent seal event of a lower user had narrowed or lifted the creator's, and a concurrent leave, invite and join had undone a kick in a private room.

- A repair is concurrent with whatever its server has not received. On three sides it overwrote an unban or a promotion by a user who knew of the revocation, so the server
  now restores those. That needs a marker in the content. Clients copy the power levels' content, so the marker names the event that it replaced.
- A limit of three repairs an hour would leave a fourth concurrent demotion lost for an hour, because each round of concurrent repairs has one winner. There are 32, with a growing delay.
- The first version skipped the evaluation when an event followed the one before it in the log, although another tip existed. The random test found that in 3 of 6,000 seeds.

**Tests.** `RevocationRepairTest`. `RevocationRepairPropertyTest` has three servers, partial heals, wrong clocks, restores and a forking server, and passed 4,000 seeds (150 in CI).
The checker has `revocation_lost` and `invalid_repair`. The earlier random tests compared the replay with a reference of the same rules, or attacked only with the removed user's own events.

**Cost.** One more state event for each lost revocation, and one stored position for each room at the upgrade. No format or wire change. The target keeps its rights until the repair, and the ban's server must be up
with its sender still entitled (`UnrepairedMergeTest`). A repair whose content is erased loses its marker, and counts as its sender's own revocation after a restart.
The simulator's servers write no repairs.

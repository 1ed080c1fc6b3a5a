# Forks crossed a thin link several times

Found by a random run, and recorded in [../trials-under-attack.md](../trials-under-attack.md): 10,000 forks missed 60 s on 256 kbit/s on 7 of 48 seeds.

**Causes.** One copy takes 21 s, and the honest server had half of the link.

1. It subscribed to a new parent and started a trial at the same site in one update, because the events had long been missing. A new parent now restarts the wait for its site, by at most 10 s.
2. A loss that stalled the stream for 1.2 s started a failover. That no longer applies while a [slow link is reported](searches-and-trials-fill-thin-link.md).
3. A peer on probation got 10 kB/s from each server of a site, and a free pack with each subscription. On a full link that rate is now for the site, and the delay outlasts the subscription.

The first part of 3 alone changed little: 3 of 24 seeds were late, against 4.

**Result.** Seeds 1 to 96 all pass, with at least 12 s to spare. Seeds 49 to 96 were unseen.

**Test.** `ForksOverSlowLinkTest.forksReachAServerWhoseOnlyNeighborIsHostileOnEverySeed`.

**Cost.** A server on probation catches up more slowly over a full link.

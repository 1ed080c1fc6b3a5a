# A metered server behind NAT never reached the surviving relay

**Found by** an independent review of the fixes, with a scenario on real servers. A metered site was cut off, and its own relay was killed at the heal. One of its servers had not
converged after 100 s, or after 3,000 s in the simulator.

**Cause.** The planner put the dials for rooms without a parent strictly before all other urgent ones. A metered server has 18 B/s for urgent retries, and those parents took
all of it. They had no address, so they could not answer before the server had a relay, and the relay's probe never got a turn. A seed, a join or an invite could starve in the same way.

**Fix.** While a server has no relay, the probes of its first homes are prioritized too. And once the budget has refused the other urgent retries for 10 s, they compete
by waiting time until one is granted. The simulated heal takes 15 s.

**Cost.** Rooms without a parent give up one retry in 10 s, which on a metered server can be every second one.

**Test.** `SimulatedRunTest.meteredServersBehindNatReachTheSurvivingRelay`, and for the turn `ConnectionPlannerTest.inviteGetsDialsBesideARoomWithoutAParent`.

# Many rooms livelock after a flapping link

Found by independent testing of heals. Two servers with 3,000 rooms needed 150 s, and suspended each other thousands of times.

**Cause.** Relinking the rooms exhausted the overhead budget. Each end took the other's throttle for withholding, and its resynchronizations kept the budget exhausted.

**Fix.** A server that throttles a peer tells it for how long (`Busy`), and neither end counts that time as silence. Linking a shared room is exempt from the budget at a limited rate.
A suspension without a proven fault lasts at most 30 s, not 300. The backoff of a lost trial ends after 30 s in which no other source has delivered, also across a reconnection.

**Tests.** `SlowPeerTest.manyRoomsConvergeAfterAFlappingLink`, `sourceThatThrottlesItsSubscriberIsNotTakenToWithhold`.

**Cost.** The new message 71, which older servers skip and do not send. A member that reconnects gets about 30 microseconds a second more CPU for each shared room.
A withholding source can avoid its suspension by claiming delays.

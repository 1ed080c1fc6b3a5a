# A flapping link stalls a transfer

Found by independent testing of heals. After ten short contacts, the source withheld the gap for minutes on an idle link.

**Cause.** `ServingGuard` took what each cut destroyed in flight for repeated requests, and counted a pack as sent when it started. The subscriber was not told of the delay, and suspended the source.

**Fix.** On a new connection whose heads have not regressed, a bounded amount of really sent bytes counts as lost in flight. Its delay runs from the start of the last transfer and is at most 30 s.
A verified resumed prefix counts as progress. The source reports any delay with `Busy`.

A cut could also destroy the only announcement that stated a gap's size, and the receiver then tried no wider link for 40 s. The size is now repeated unless the peer has responded since
(`TreeTest.gapFindsTheWideLinkAndTheTreeThenUsesIt`).

**Test.** `SlowPeerTest.gapCrossesAfterManyShortContacts`.

**Cost.** A hostile member that reconnects can take 256 KiB of a room from each server every 30 s. The source cannot tell that from a failing link.

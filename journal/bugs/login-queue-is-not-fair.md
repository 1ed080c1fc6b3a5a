# One address blocked all logins

Found by independent testing of the clients, with `client.rate_limit = false` and 300 connections that repeat a login.

**Cause.** Password hashes waited in one FIFO queue, which refused whoever came last. No test had two clients in that queue.

**Fix.** `HashQueue` gives clients turns, and admits by `FairPool`, so a full queue refuses its largest holder.

**Test.** `LoginQueueTest.floodFromOneAddressNeitherRefusesNorDelaysAnother`.

**Cost.** The next hash starts from the event loop, so a busy loop lowers the rate of hashes.

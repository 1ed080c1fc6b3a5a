# A late answer was taken for withheld heads

Found by an independent review of the seal changes, by reading. The rule of eight arrivals without an answer had cut the allowance for an honest server's late answer from 10 minutes to 70 s, and a test had lost that input.

**Cause.** The rule did not distinguish a request that is delayed on the link from one that the server ignores.

**Fix.** A ping follows a repeated request. The rule applies only once that ping is answered and the request is not.

**Test.** `AutoSealTest.doesNotSealWhileTheServerReceivesEventsThatPrecedeTheChange` again starts with 59 arrivals without an answer. `BackdateAfterBanTest` still requires 85 s for withheld heads.

**Cost.** An attacker that also withholds the pong is sealed after 10 minutes, like one that invents a head. [No rule has both](../unavoidable-limits.md#a-seal-in-80-s-for-a-server-that-withholds-its-pongs).

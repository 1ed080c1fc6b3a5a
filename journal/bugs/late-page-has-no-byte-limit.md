# One page of `/late` had 32 MB

Found by independent testing of the clients, with 500 late messages of 64 kB and `include_events=true`. It stalled the server for 1.8 s.

**Cause.** The page was limited by count only.

**Fix.** It also ends after 1,048,576 rendered characters, with an `end` token at the first omitted message.

**Test.** `StatusTest.pagesOfLargeLateMessagesAreShorterAndOmitNone`.

**Cost.** More requests for large messages.

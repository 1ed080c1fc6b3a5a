# The search for automatic seals blocked the event loop for a minute

Found by an independent review of the seal changes. After a heal of 200 large power levels events with 2,000 events of different types, a send in another room took 60 s.

**Cause.** `Evasions` read two level tables of every concurrent power levels event for each sender and type, and only then asked whether that event was a local user's and overridden.
A poll was limited in events, not in work. No test combined many tables with many searches.

**Fix.** The cheap conditions come first, so the case reads no table. Searches that do need tables share 50 ms of estimated work a second, and rooms take turns.
A poll that examines only a part of an arrival gives no evidence, because it would make one pack look like many small arrivals.

**Test.** `AutoSealCostTest`, with many senders and types, and with a demotion at the start of the chain.

**Cost.** Costly searches delay a seal. The limit is checked between events, so one search can still read every table of one room once.

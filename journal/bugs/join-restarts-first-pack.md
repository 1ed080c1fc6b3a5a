# A join over short contacts restarted its first pack after each long outage

- **Found by** the network tester.
- **How it showed.** With contacts of 10 s and outages of 45 s, a camp had no event after five contacts and 360 kB.
- **Cause.** Partial packs were stored by room number, and a room without events gets a new number after 30 s.
- **Fix.** They are stored by room ID.
- **Test.** `FlappingLinkTest.firstPackOfAJoinSurvivesLongOutages`.
- **Cost.** None.

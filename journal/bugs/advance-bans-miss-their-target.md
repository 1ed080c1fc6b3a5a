# A banned user sent throughout a slow heal

- **Found by** the moderation tester.
- **How it showed.** In four cases sends got 200 until the gap had arrived: the target was the only member of their server; three later bans followed; the target's side had written three bans; the target had left and joined again.
- **Cause.** A stream to a removed server stated a backlog of 0, so that server pulled no bans. An answer had only the newest ban for each 1,000 events, whether or not the requester held it. A ban was discarded unless its target was joined.
- **Fix.** The backlog counts the removal's past. A source sends all bans that its stream has yet to carry, and no others. A ban is kept unless its target is banned already.
- **Test.** `AdvanceBanTest`, one test for each case.
- **Cost.** Each ban in a gap is sent twice, up to 256 of them.

# After a restart, 300 upgraded rooms kept a server from answering

- **Found by** a rerun of the stress tester's `many_upgrades_crash_loop`.
- **How it showed.** With 4,500 levels in each room, `/versions` took 20 s after the start, and 3 to 8 s for another 35 s.
- **Cause.** Each migration ran in slices, but the event loop ran one slice of every migration between two polls of its sockets.
- **Fix.** The later slices of all `SlicedLoop`s, and the starts of migrations, take turns in one `FairScheduler`. The loops of one caller share a queue. The slowest `/versions` then took 0.7 s.
- **Test.** `TaskBudgetTest.manyLoopsDelayATimerByOneSlice`.
- **Cost.** Background work whose steps take over 10 ms gets about half of the loop's time, so it ends later.

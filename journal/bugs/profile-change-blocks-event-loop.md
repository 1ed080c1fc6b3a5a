# A profile change read a member event of every room in one task

- **Found by** the budget of rows for each task in the tests of the client API.
- **How it showed.** For a user in 500 rooms of 100 events, the request's first task read over 50,000 rows after a restart.
- **Cause.** It selected the outdated rooms before it queued their updates, and reading one event loads its segment of the log.
- **Fix.** A change queues every joined room, whose update compares the event anyway. A request that changes nothing selects the rooms in slices.
- **Test.** `TaskBudgetTest.profileChangeOfAUserInManyRoomsRunsInSlices`.
- **Cost.** One short-lived row for each room that already had the new value.

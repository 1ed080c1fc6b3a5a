# A room whose levels exceed 64 KiB could not be upgraded

- **Found by** the core tester.
- **How it showed.** The request got 413 with 1,800 listed users.
- **Cause.** All levels went into one event.
- **Fix.** The users' entries follow in marked events of the same task. The create event says so, or their absence from the first levels would count as a removal.
- **Test.** `UpgradeCopyTest.levelsThatExceedOneEventAreCopied`.
- **Cost.** A replacement without registers still gets 413.

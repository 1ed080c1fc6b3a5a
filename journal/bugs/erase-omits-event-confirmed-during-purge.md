# `weft erase` neither purged nor listed a text that was confirmed during the purge

Found by independent testing of the operator's tools. The command purged first and listed the unconfirmed events afterwards, so an event that was erased in between stayed in a file and in no list.

It now lists first. If a listed event is erased during the purge, it repeats both, at most twice, and then prints the list.
Test: `EraseCommandTest.aTextThatIsConfirmedDuringThePurgeIsPurgedOrListed`, which runs the race but cannot force it. Cost: up to three purges for one command.

# A server without the first room of a chain lost its changes in the next upgrade

- **Found by** the core tester.
- **How it showed.** A moderator's changes, concurrent with the second upgrade, were reported as lost, and never copied if the upgrader had left.
- **Cause.** Each copy names every earlier room in its basis. A server that lacked one took all copies for users' changes, which win.
- **Fix.** A first copy of an event of the direct predecessor needs only that room's part of the basis. A repeated copy needs all of it, so two servers cannot alternate.
- **Test.** `ClaimedPredecessorTest.serverWithoutTheFirstRoomCopiesItsModeratorsChange`.
- **Cost.** Such a server can undo a copy once, which another then repeats.

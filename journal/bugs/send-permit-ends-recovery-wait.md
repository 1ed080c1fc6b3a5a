# An unused send permit kept a room from waiting

- **Found by** a reading of the code; the simulator confirmed it.
- **How it showed.** A server that was restored in a split forked its chain in the heal, in a room where no client had written.
- **Cause.** `prepareSend` marked the room as written, also for the eraser and for a refused request.
- **Fix.** Only an event that a client has written marks it.
- **Test.** `UncomparedServerTest.unusedSendPermitDoesNotKeepARoomFromWaiting`.
- **Cost.** None.

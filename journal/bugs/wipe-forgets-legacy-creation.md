# A wipe forgot the `/createRoom` transaction IDs of 0.4.0

- **Found by** the tester of the core, with record-check seed 770323.
- **How it showed.** A room was created on 0.4.0, and its server was upgraded and wiped. The repeated request created a second room.
- **Cause.** The rows of data format 7 were read in place, in a table that the server log lacks.
- **Fix.** Each start moves them to `CREATED_ROOMS`, in slices. The user is the sender of the room's create event, so the row of a deleted room stays where it is.
- **Test.** `CreateRoomTest.transactionsOfDataFormat7EnterTheServerLog`.
- **Cost.** At each start, up to two seeks in the background for each device that has sent an event.
- **Not covered.** A loss while the server still runs 0.4.0 destroys the only copy of such a row (record-check seed 911173).

# Each restart reset the 24 hours after which a room gets its second copy

- **Found by** the tester of second copies.
- **How it showed.** A server that restarted daily never copied a room whose other server was dead, and a wipe lost the room.
- **Cause.** The start of a peer's unreachability was only in the heap.
- **Fix.** `AbsentServers` stores the running time of each absence, and deletes it once the peer is connected. A first version deleted it on any answered dial, which a dead server's proxy also gives.
- **Test.** `AbsentHolderRestartTest`.
- **Cost.** A new table, `ABSENCE_DURATIONS`, with one write every 10 minutes for each unreachable server during its first day. A restart loses up to 10 minutes of the count.

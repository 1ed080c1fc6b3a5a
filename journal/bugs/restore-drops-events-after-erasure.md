# A restore or a rebuild dropped all events after an erasure event

- **Found by** the recovery tester and the audit tester, on real servers.
- **How it showed.** After any deleted message, `weft restore` printed "Kept N events", and later messages and bans were missing. After a heal, own messages were sent again with new IDs.
- **Cause.** `SalvagedEvent.lacksSender` took every event with a type and without a sender for damaged. Erasure events, which also carry declines and the proofs of retention, have that form.
  No test had salvaged one. A twin: `LogSalvage` dropped a merge or erasure event with an unreadable parent, although a member could return that parent.
- **Fix.** An erasure event lacks a sender only if it does not match its ID. Events that 0.4.0 still stores are imported at the next start, also those that it moved to a substitute room ID.
  Events that it has dropped remain only in the `.before-restore-` directory.
- **Test.** `SalvageTest`.
- **Cost.** One hash for each salvaged erasure event.

# An automatic lift repeated messages in `/sync`

Found by independent testing of the link and seal fixes. A reader had a message, its server then imported a provisional seal and its lift together, and `/sync` sent the message again. Release d310361 does not have the bug.

## Cause

A lift listed every event that its seal covered. That is a property of the graph, and does not say that this server ever hid the event. Concurrent lifts listed the events twice,
and a page could pass a lifted event before the list reached it. The one test read only on the sealing server, with three messages.

## Fix

- `OmittedEvents` records an event when this server omits it for a provisional seal. When the seal leaves the state, for any reason, each record becomes one entry of `Retractions` and is deleted.
- Each seal's sweep stores how much of the log could have been shown before it. Only a later event is sent. An earlier one causes a [limited timeline](lifted-message-stays-redacted.md).
- A page or window does not advance until the client has all entries. So lifted messages also precede the page's later events, and a cursor that lies beyond an entry's log length, as after a rejoin, skips it.

## Tests

`AutoSealTest.liftRepeatsNoMessageThatWasNeverVoidOnTheReadersServer`, and `LiftedSealSyncTest`: concurrent lifts, a lift of several pages, a rejoin, and random orders of seals, syncs and restarts.

## Cost

- One row for each omitted event, in the new table `OMITTED_EVENTS`, and trailing fields in `RETRACTIONS` and `SEAL_SWEEPS`. d310361 ignores all three.
- A room's new messages wait for a client's backlog of synthetic redactions.

# An automatic lift repeats messages in `/sync`

Open. The tester of the link and seal fixes found it. `AutoSealTest.liftRepeatsNoMessageThatWasNeverVoidOnTheReadersServer` is expected to fail. No fix was tried.

1. In a split, `north` bans a user of `south` and has a provisional seal of that user. The script writes the seal with the documented content.
2. The user sends a message, which a reader on `middle` gets from `/sync`.
3. `middle` is cut off, and `north` meets `south`. `north` lifts the seal by itself.
4. `middle` returns and imports the seal and its lift together. The reader gets the ban, the seal, the lift and the message again, with no redaction between.

**Cause.** `Retractions.continueSweep` (`Retractions.java:172`) lists every event for which `Seals.wasVoidBeforeLift` holds. That is a property of the graph, and does not say that this server ever hid the event.
`RoomUpdate.readRetractions` (`RoomUpdate.java:375`) then sends each one that precedes the token.

**Elsewhere.** Not tested: two concurrent lifts that replace each other start two sweeps. A moderator's server can write any number of backdated seals and lifts, and so replay another user's messages to every client.

**Release d310361.** It does not have the bug, which came with 351f55b.

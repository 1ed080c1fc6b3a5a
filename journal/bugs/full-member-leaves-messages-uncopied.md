# Messages get no copy while the room's only other server has a full disk

- **Found by** a tester of the operator's tools, on real servers.
- **Symptom.** The member stayed connected and stored nothing. The writer's status counted no uncopied record, and a dead disk lost all 20 messages.
- **Cause.** `MemberCopies` took a connection for a copy: a room got a tail only while no member was connected.
- **Fix.** Every 30 s with a new own event, the server checks that a member subscribes to the room, and that its stream has taken the event. Without a subscriber it asks the members in turn for a receipt. If the next check finds neither, the room gets a tail.
- **Not chosen.** A receipt for every event's 30 s, which would about double the bytes of a quiet room on a metered link. A tail for a subscriber that is only slow would compete with a heal on the same link.
- **Tests.** `SoleRoomCopyTest.messagesSentWhileTheOtherServerIsFullSurviveAWipe`, `tailLeavesTheLogWhenTheFullServerHasSpaceAgain`.
- **Cost.** An offer every 30 s while a room has unconfirmed own events and no subscriber. The first minute has no copy, and the status does not show that. A member that subscribes and discards the events is not noticed.

# A user who had declined an invite read the space in `/hierarchy`

- **Found by** the connectors tester.
- **How it showed.** The response had the name, topic and children that were set after the decline.
- **Cause.** A declined invite stays in the state, and `SpaceRooms` read only that.
- **Fix.** It asks whether the invite has ended.
- **Test.** `DeclinedInviteeTest`.
- **Cost.** None.

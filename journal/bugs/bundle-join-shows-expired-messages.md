# A server that joined by a bundle showed expired messages

- **Found by** reading the fix for [joins over a link](new-server-shows-expired-messages.md).
- **How it showed.** Messages that had expired on all members were readable there for a whole lifetime.
- **Cause.** The server asks members before a join, and a bundle has no round trip.
- **Fix.** The bundle of an invitee carries the answer. It is stored with the staged packs, and applied under the same conditions when the user accepts.
- **Test.** `ExpiryPositionTest.serverThatJoinsByABundleHidesAnExpiredMessage`.
- **Cost.** A record for each invited room. A server of 0.4.0 still cannot say what has expired, and timestamps alone may not hide a message.

# A bridge missed the events before an invite while its alias was lost

- **Found by** a review of the fix for lost aliases.
- **How it showed.** After a data loss, a room returned before its alias. An invite of the bridge's user was delivered, and the earlier messages never were.
- **Cause.** One cursor served every right, and passed the events that no known right selected.
- **Fix.** The range of events that were rejected while the server log was incomplete is stored. At its completion the range is read again for the events that only an alias selects. Delaying the invite was rejected, because that can take days.
- **Test.** `ApplicationServiceTest.eventThatReturnsBeforeTheAliasOfARoomWithAnInvitedUserIsDelivered`.
- **Cost.** Those events arrive after later ones. Up to three rows for each affected room.

# Messages that were skipped with "Mark read" showed "Read by"

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** Of 12 unread messages a reader saw six, chose "Mark read", and saw one more. All 13 counted as read. So did everything between the first and the newest of 20 or more.
- **Cause.** A public receipt covered every earlier arrival, also what the private receipt of "Mark read" had dismissed.
- **Fix.** The page sends a private receipt up to the last unseen message, and then a public one. The server stores the part between as a gap, sends it in further ranges of the signed receipt, and omits it in `/readers`.
  Withholding public receipts after a skipped message would have needed no format, but one "Mark read" would have ended "Read by" for that user and room.
- **Test.** `read-state.test.js`: "after “Mark read”…" and "a jump from the first unread message…"; `RemoteReceiptTest.dismissedMessagesAreNeverShownAsRead` and `messageThatIsConcurrentWithADismissalCanBeRead`.
- **Cost.** The table `READ_GAPS`. A receipt grows by about 70 bytes after a user's first gap in a room, and by 105 after the second. Earlier releases ignore the further ranges. Other servers learn where a user has skipped.
  A skipped message that is read later gets no "Read by". The counts of rooms of over 250 users still include skipped messages.

# "Read by" appeared on messages that the reader could not read

- **Found by** the tester of the web client, in Chromium at a phone's size.
- **How it showed.** The message was undecryptable, awaited the library, or lay behind the photo viewer; or the reader was a guest who could not see it. The reader's other phone lost its badge.
- **Cause.** The page counted every row in the viewport as seen. The server applied a receipt to all earlier events.
- **Fix.** A row is seen only if it is decrypted and no dialog is open. "Mark read" is offered for one that cannot be decrypted. `/readers` names a user only for events that they may see, after their invite or join.
- **Test.** `encryption-labels.test.js`: "a message is not read while…"; `read-state.test.js`: the photo viewer and the guests.
- **Cost.** A newcomer is no reader of earlier messages, even after scrolling to them.

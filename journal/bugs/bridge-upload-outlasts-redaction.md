# A file that one account of a bridge uploaded and another posted outlasted the redaction

- **Found by** the tester of clients, once, and reproduced by the test below.
- **How it showed.** After the message's redaction, the download still succeeded.
- **Cause.** Only an upload of the service's sender counted for its other users. Any other citation stayed unverified, so the file counted as never cited and was served to whoever named its ID.
- **Fix.** A service's sender and the users in its exclusive namespace count as one uploader. The service can act as each of them anyway.
- **Test.** `ServiceMediaTest.redactionEndsTheRightToAnUploadOfAnotherUserOfTheService` and `serviceIsNotTheUploaderOfAFileOfAnotherUser`.
- **Remaining.** Users in a namespace that is not exclusive can be other people, and do not share uploads. A file whose message was erased before this fix stays; `weft erase --uploads-of` deletes it.

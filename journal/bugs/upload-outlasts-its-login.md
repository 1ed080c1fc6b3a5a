# An upload outlasted its login

- **Found by** the tester who followed the guide as a newcomer.
- **How it showed.** An upload that began before a suspension got 200.
- **Cause.** The token was checked only when the head arrived.
- **Fix.** It is checked again after the last byte, and the file is deleted if it has ended.
- **Test.** `UploadLoginTest`.
- **Cost.** None.

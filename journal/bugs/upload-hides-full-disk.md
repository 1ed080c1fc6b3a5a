# An upload was repeated without a cause while the disk was full

- **Found by:** independent testing of the clients, by reading the code.
- **Symptom:** On status 507 the upload said only "Not sent yet", and later uploads waited behind it.
- **Cause:** The page dropped the error of an attempt that it repeats.
- **Fix:** The upload shows the server's last error. It can be canceled, and is otherwise sent when there is space.
- **Test:** "an upload that is repeated" in `web/test/client/attachments.js`.
- **Cost:** None.

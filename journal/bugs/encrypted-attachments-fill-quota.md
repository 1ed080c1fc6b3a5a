# Nothing could delete an app's encrypted attachments

- **Found by** a review of the right to a file by its ID.
- **How it showed.** They filled their user's quota in time, and the error advised a redaction, which frees none of them.
- **Cause.** Only ciphertext names such a file, so the server cannot tell when it is obsolete.
- **Fix.** The operator decides: `weft erase --uploads-of USER_ID --before DATE`. The error says so. The server still deletes none by itself.
- **Test.** `UncitedMediaTest.operatorErasesOnlyTheOldUncitedUploadsOfOneUser`.
- **Cost.** One admin route. Without the operator, the quota still fills.

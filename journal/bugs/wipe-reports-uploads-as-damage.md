# After a dead disk, every returned upload is reported as damage

- **Found by** a tester of the operator's tools.
- **Symptom.** `weft doctor` warned of each file, and the guide then advises to replace the new disk.
- **Cause.** `MediaStore` reported each upload that it stored again, whatever had removed it.
- **Fix.** The absence of an upload of which the server log has returned a row in this run is no damage. A damaged file, or one that disappears later, is still reported.
- **Test.** `DeadDiskTest.uploadsReturnAfterAWipeAndErasedOnesDoNot`.
- **Cost.** The mark is in the heap. A file whose last chunk returned before a stop, and which is written only after the start, is still reported.

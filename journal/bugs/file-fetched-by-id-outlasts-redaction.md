# A file that was fetched by its ID outlasted its redaction on a member server

- **Found by** the tester of files and bridges.
- **How it showed.** After the redaction and `weft erase`, the origin answered 404, but a member server kept the file and served it to every user.
- **Cause.** The grant answered the members' requests, so the citation was never verified. Only a verified citation revoked a grant or deleted a cached file.
- **Fix.** A grant answers only while the server holds no citation of the file. The erasure of any citation revokes the grant and deletes the cached copy.
- **Test.** `FileRightByIdTest.redactionEndsTheRightOnAMemberServerThatFetchedTheFileByItsId` and `redactionOfAnUnverifiedCitationEndsTheRightOnAMemberServer`.
- **Cost.** Once any event cites the file, even one whose sender only knows the ID, the cached copy needs a peer's answer, which a split can delay.
  A server that never receives the unredacted event still keeps its copy.

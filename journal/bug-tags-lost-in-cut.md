# Transaction tags that were sent into a cut were never sent again

- **Found by** a reading of the code; the simulator confirmed it.
- **How it showed.** A message was sent just after a cut. After the heal and a restore, its retry was not recognized.
- **Cause.** A tag counted as delivered once a connection had taken it.
- **Fix.** When a connection has ended, the tags from 10 s before its peer was last heard are queued again.
- **Test.** `UncomparedServerTest.tagThatWasSentIntoACutIsSentAgain`.
- **Cost.** Up to 256 tags in the heap for each holder, and up to 4 KB repeated after a disconnection.

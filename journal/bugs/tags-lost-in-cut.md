# Transaction tags that were sent into a cut were never sent again

- **Found by** a reading of the code; the simulator confirmed it.
- **How it showed.** A message was sent just after a cut. After the heal and a restore, its retry was not recognized.
- **Cause.** A tag counted as delivered once a connection had taken it.
- **Fix.** When a connection has ended, the tags from 10 s before its peer was last heard are queued again. A record of requests on real servers
  suggested a twin, which the simulator confirmed: tags were dropped in a room without another member, although a later member returns its events. The newest 256 now wait for a join.
- **Test.** `UncomparedServerTest.tagThatWasSentIntoACutIsSentAgain` and `tagOfARoomWithoutOtherMembersGoesToALaterMember`.
- **Cost.** Up to 256 tags in the heap for each holder, and up to 4 KB repeated after a disconnection.

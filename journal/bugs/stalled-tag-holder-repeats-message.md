# A stalled tag holder made a retry repeat its message

- **Found by** a test of retried sends.
- **How it showed.** The only other member in a site stalled. A message reached another site, its server lost the disk, and the retry created a second event.
- **Cause.** With one near member, only that one got the tag.
- **Fix.** A single near holder gets a far one beside it.
- **Test.** `StalledTagHolderTest.tagReturnsAfterAWipeIfTheOnlyNearMemberHasStalled`.
- **Cost.** In such a room, 16 bytes and a frame for each message cross between sites, as they do for a server that is alone in its site.
- **Limit.** A tag is still lost if all its holders stall while the event takes another path. Only a tag inside the event would end that, which [was rejected](../transactions-after-restore.md).

# The IDs of unpublished users reached every server

- **Found by** the newcomer tester.
- **How it showed.** With `federation.publish_users = false`, the ID of a user in no room was on the disk of every other server once the user had keys.
- **Cause.** The gossip of device records ignored the setting.
- **Fix.** The origin signs such records as unlisted. No server has them in its digests, and bundles carry them only to the servers of shared rooms. Withholding them at the origin alone was rejected: the first recipient would gossip them.
- **Test.** `MailboxTest.recordOfAnUnpublishedUserReachesOnlyTheServersOfItsRooms`.
- **Cost.** One optional byte in a record. In a split, a server that shares no room with such a user cannot get the user's keys from third servers. A server of 0.4.0 gossips what it receives.

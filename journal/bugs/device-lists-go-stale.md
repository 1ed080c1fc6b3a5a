# Clients encrypted for removed devices, and not for new ones

- **Found by** the testers of devices and caveats.
- **How it showed.** On a metered server, for an invitee and after a rejoin. On any server, after a merge had dropped `m.room.encryption`, after a new server key, and after a logout on a full disk.
- **Cause.** An invitee's server sent its record to no room. A rejoin fetched only the users whose membership had changed. The index followed the present state, although clients never stop encrypting. A start signed only the records of users with keys, and a full disk stopped all publishing.
- **Fix.** The invitee's server sends the record to the inviter's, which passes it to metered members. Entering a room requests all records, and a stored mark repeats that after a restart. A room that was ever encrypted stays indexed. A start checks every own record, and a full disk publishes removals.
- **Test.** `RemoteKeysTest.inviteesRecordGoesToItsInviterAndFromThereToTheRoom`, `rejoinFetchesTheRecordsOfAllMembers`, `deviceChangesAreReportedAfterAMergeHasDroppedTheEncryption`; `MailboxTest.inviterPassesAnInviteesRecordToAMeteredMember`, `newServerKeySignsTheRecordOfAUserWithoutKeys`, `removalOfKeysIsPublishedFromAFullDisk`.
- **Cost.** One more record for each encrypted invite. An unreachable server with an unanswered request is dialed every 30 s.

# An upgrade around a data loss stranded an alias

- **Found by** the recovery tester and the auditor.
- **How it showed.** A room was upgraded while a member's server awaited `weft key recover`, and that server's alias, tags and `m.direct` entry never followed. An upgrade that a dead disk had lost left its alias on a room without the members.
- **Cause.** The move was recorded as finished without the rows that were missing. A move whose tombstone the room lacked was never undone.
- **Fix.** Addresses and settings move once the server log is complete; members and bans do not wait. A move is undone if its tombstone can no longer return, and repeated if it does.
- **Test.** `UpgradeMoveTest.addressesAndSettingsMoveOnlyOnceTheServerLogIsComplete` and `aliasReturnsFromAnUpgradeThatADataLossHasRemoved`.
- **Cost.** After a loss, a dead replica keeps an alias on the closed room until the wait for it ends.

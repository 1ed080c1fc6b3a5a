# A start on a disk snapshot removed a reactivated user from all rooms

- **Found** in the work on [the same fault after a restore](restore-deactivates-active-user.md).
- **Cause.** Only `weft restore` marked the deactivations of old data as doubtful. The sweep also decided on a leave before it waited for the room's recovery.
- **Fix.** A returned join that follows the deactivation marks it as unconfirmed, by [the order of registrations](wiped-server-registers-lost-user.md). The sweep checks the mark after that wait.
  A mark at every suspected loss was rejected: it would stop the sweep after a mere move of the directory.
- **Later.** The timestamp failed after a backward clock step, and gave way to [one rule](restore-in-split-undoes-rejoin.md). Invites now wait for the recovery.
- **Test.** `RestoreAccessTest.reactivationThatADiskSnapshotLacksEndsNoMembership`.
- **Cost.** One optional field. A deactivation from before format 6 has no timestamp, so any returned join makes it doubtful.

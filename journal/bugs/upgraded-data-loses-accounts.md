# Restoring the backup from before an upgrade undid later changes of access

Found by an independent review of the deactivation IDs, on real servers. Later accounts were deleted, and reset passwords and revoked tokens worked again.

- Cause: `Accounts.hasCurrentCredentials` took a reactivated account, a new password or a deleted registration token as a sign of older data.
- Fix: deactivation IDs and the new field `password_format` show a change by format 6, which follows any format 5 backup. A missing registration token counts as deleted.
- Test: `ReplacedDataTest.changeAfterAnUpgradeFollowsAFormat5Backup`.
- Limit: a reactivation by format 5 within the margin leaves no sign, so the restore keeps the backup's accounts and warns (`reactivationByFormat5FollowsItsBackup`, expected to fail).

**Cost.** The stored account field `password_format`.

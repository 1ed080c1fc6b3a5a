# Slightly older data replaced the accounts of a format 5 backup

- **Found by** independent testing of the operator's tools.
- **How it showed.** The restore deleted an account of the backup, and revived a deactivated user's login.
- **Cause.** The end of such a backup's run is [estimated](release-backup-drops-deactivation.md), and data within the margin counted as later.
- **Fix.** Within the margin, the data must have every account and deactivation of the backup, and be ahead in logins, logouts or accounts, or be equal. Otherwise it counts as diverged. No descriptor replaces a later generation.
- **Test.** `ReplacedDataTest`. `UpgradeTest` covers data that does continue the backup.
- **Cost.** A later reactivation within the margin, or a change of only a password or a registration token, must be repeated. The warning says so.

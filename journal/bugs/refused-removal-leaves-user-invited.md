# A user whose ban the replacement refused was never moved

- **Found by** a tester of room upgrades.
- **How it showed.** The user stayed invited, where a control room had them joined.
- **Cause.** Their server moves a banned or kicked user only by an invite whose author had seen that removal, and the invite from the snapshot was never renewed.
- **Fix.** The copier renews it.
- **Test.** `UpgradeRevocationTest.userWhoseRemovalTheReplacementRefusesIsMoved`.
- **Cost.** One invite. A server without another member in the replacement does not fetch that room, so its user must accept the invite.

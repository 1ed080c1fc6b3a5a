# Messages under a canceled promotion got no automatic seal

- **Found by** independent testing of the ranked replay.
- **How it showed.** In `org.dunmore.weft.1` a ban canceled its target's promotion of a muted user. That user's server went on posting on the fork, and no seal was written.
- **Cause.** The messages followed all winning power levels, and the ban that they ignored named another user.
- **Fix.** If the current state denies the right, `Evasions` also searches the message's promotion chain for an effective revocation.
- **Test.** `AutoSealTest.sealsAUserWhoPostsUnderAPromotionThatABanCanceled`.
- **Cost.** One cached search for each such sender and frontier.

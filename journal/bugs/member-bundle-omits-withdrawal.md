# A member's bundle delivers an invite, and its later bundles omit the ban

Found by independent testing of the operator's tools. The banned user kept the invite, joined, and got a send confirmed.

**Cause.** Any member exports the room to an invitee, but only the servers that wrote or ended the invite had a withdrawal to deliver.

**Fix.** An export derives withdrawals from the log (`InviteWithdrawals`): one for each invite that the user did not answer, if that user is no longer invited. That includes invites that resolution dropped. Receipts end their repetition.

**Tests.** `BundleInviteeTest`: `memberWithdrawsTheInviteThatItsBundleCarried`, `memberWithdrawsAnInviteThatResolutionDropped`, `laterInviteSurvivesTheWithdrawalOfAnEarlierOne`.

**Cost.** An export reads the state events of each room that the recipient is not in. A withdrawal is final for its event ID: if a later merge restores a dropped invite, and its server never saw the drop, the user needs a new invite
(`droppedInviteReturnsWhenTheBanOfItsSenderIsCanceled`, expected to fail). Without that withdrawal, a single merge would leave the user a void invite.

# A user who had declined two concurrent invites was invited again

- **Found by** the review of the repetition of displaced invites.
- **How it showed.** The inviters' servers met before one decline had arrived, and the user got a third invite.
- **Cause.** The server whose invite lost the merge to a declined one wrote it again. A decline names an event ID, and the repetition had a new one.
- **Fix.** The repetition names the invite that it repeats, and the invitee's server extends a decline of that one to it.
- **Test.** `DisplacedInviteTest`.
- **Cost.** One content property. A server of 0.4.0 ignores it.

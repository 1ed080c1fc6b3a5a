# A ban and an unban in a replacement returned a used invite

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the tester of rights.
- **How it showed.** Both sides of a split invited a user, one in the old room and one in the replacement. After a later ban and unban, the server invited the user again.
- **Cause.** The old room's invite needed no copy, and a write followed only copies. So the invite stayed a head, and won against the unban.
- **Fix.** A write that follows the receipt of an invite follows that invite.
- **Test.** `UpgradeVerdictTest.unbanRevivesNoInviteThatNeededNoCopy`.
- **Cost.** None.

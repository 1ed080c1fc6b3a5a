# An upgrade disclosed the reason of a member's old invite

- **Found by** the core tester.
- **How it showed.** A later member read it in the replacement, although the history visibility hid the original.
- **Cause.** The accepted invite is the original of the copied one, and the copy kept its reason.
- **Fix.** The copy of an accepted invite has none.
- **Test.** `UpgradeCopyTest.reasonOfAnAcceptedInviteIsNotCopied`.
- **Cost.** None.

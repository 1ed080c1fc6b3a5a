# The copy of a seal revealed what an automatic seal had hidden

- **Found by** the core tester.
- **How it showed.** After a heal, the messages that the new room's automatic seal hid were shown again. The user's later messages were shown too, although the old room had sealed that user.
- **Cause.** A seal replaces those in its past, and has their void messages in its own. Of equal values the later room's won, so the copy even had the automatic seal's content.
- **Fix.** A moderator's seal wins against an automatic one, and an automatic seal stays in force while only moderators' seals in force follow it. That also covers a moderator who confirms an automatic seal by hand.
  A rule for marked copies failed on paper: an erasure removes the mark, and the view may read only the remnant.
- **Test.** `UpgradeSealTest.copyOfAConcurrentSealRevealsNothingThatAnAutomaticSealHides`, in three versions.
- **Cost.** No verdict or state changes. A server of 0.4.0 still shows those messages, and its copy still replaces a moderator's seal. A provisional seal under a moderator's ends with that one's lift.

# Joiners of an empty room never meet

Found by independent testing of merges. Two invitees joined a private room after its creator had left, and each stayed its only member.

The creator's server served both joins and learned of neither. Each join now goes to that last server, which passes it on.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.inviteesOfADepartedCreatorMeet`.

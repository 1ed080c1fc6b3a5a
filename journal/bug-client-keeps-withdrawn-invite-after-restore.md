# After a restore or wipe, a client kept an invite that had ended

Found by the record tester.

**Cause.** A token of an unknown boot lost its invites, although room IDs do not depend on the disk.

**Fix.** The token keeps them.

**Test.** `ResumedClientTest.inviteThatEndedDuringAWipeEndsInTheLeaveSection`.

**Cost.** None.

**Still open.** A token holds two invites. A longer list is stored, and is lost with the disk (`threeInvitesThatEndedDuringAWipeEndInTheLeaveSection`, expected to fail).
All 64 room IDs would make a token of 3 kB, against a documented 350 characters. Closing every returned room in which the user was once invited has not been tried.

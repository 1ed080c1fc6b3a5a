# A former member gets 404 for a repeated file

Found by independent testing of earlier suspicions. The room cited the file 8 times before and 8 times after the one message that the user could read.

**Cause.** A look-up read the first and last 8 citations, and filtered them afterwards.
**Fix.** It filters while it reads, and also starts at the room's avatar and at the user's last 16 member events. Each scan reads at most 256 citations, so that a flood stays cheap.

**Test.** `MediaTest.formerMemberGetsAFileThatIsOftenCitedOutsideTheMembership`. **Cost.** Up to 19 scans for a file that a room cites 8 times or more.

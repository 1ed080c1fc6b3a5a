# Two invites that are shown once too often (CLIENT-44 and RIGHT-15, open)

Both designs below were rejected by reading the code; neither was built.

- **A displaced invite is repeated although its user has declined it** (`DisplacedInviteTest`). The repetition could name its original, and the invitee's server could decline it.
  But that server cannot verify a report. A hostile member could report another server's new invite as its own repetition, and obtain a signed decline of it.
  A withdrawal by the inviter would cancel a concurrent join. A safe fix needs a decline that is valid for an invite's repetitions.
- **An invitee has two invites after an upgrade** (`UpgradeMoveTest.inviteeIsShownOneInvite`). Withdrawing the old one would cancel a concurrent join.
  Hiding the invite that a pending copy names is safe, but it would return once the user answers the copy. That needs a stored record, and a `leave` in both sync APIs.

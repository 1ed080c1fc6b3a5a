# A later promotion revives a ban that a heal canceled

Found by independent testing of the core; the repairs introduced it. A heal rightly canceled a ban, because its sender's promotion was canceled. When the owner promoted that user, at any later time,
their server wrote the ban again. Nobody could prevent it, because an unban of a joined user gets 403.

**Cause.** A lost revocation waited without a limit until the current state authorized its sender, whatever had taken the right away.

**Fix.** A revocation *lapses* if its sender lacked the level or the membership through concurrent events, and got it back from an event, other than a repair, whose state before had the revocation lost.
That user saw the target's rights and did not ask to end them. The rule reads only the graph, so a restart or a restore changes nothing. A sender who left or was demoted after a valid revocation still repeats it on returning.

**Tests.** `LapsedRevocationTest`, in both room versions; ten of its twelve cases fail without the fix. The random tests asked only whether revocations hold, so the checker's `invalid_repair` now also rejects a lapsed one.

**Cost.** A logarithmic number of state look-ups before a repair. A moderator whose promotion was lost and repeated must repeat their bans.

# A canceled ban of a demotion's sender prevents the demotion's repair (open)

Found by independent testing of the core, on two honest servers. The sender stayed joined with their level, the target was a moderator again, and no log warned.

- **Cause.** `LocalRevocation.computeValues` returns nothing for any concurrent revocation of the sender, effective or not.
- **Not tried.** Ignoring ineffective revocations. It needs the same change in the checker, and a right answer in [the related case](canceled-ban-approves-redaction.md).
- **Test.** None.

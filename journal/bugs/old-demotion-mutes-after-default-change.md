# An old demotion was repeated after a later raise of `users_default`

**Found by** independent testing of the core, after two admins had removed the same entry in a split.

**Cause.** The index of lifts compared the entries of `users`, and a repair wrote a removed entry as an explicit level.

**Fix.** A change of `users_default` is a lift and a grant for every user without an entry. Levels without an entry stand for the current default, and a repair removes the entry.

**Test.** `RepairAfterHealTest`, and `RevocationRepairPropertyTest`, which never removed an entry or changed the default.

**Cost.** A raise of the default also lifts a lost demotion that is still waiting for its repair, if the target has no entry.

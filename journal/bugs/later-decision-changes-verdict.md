# A later decision in a replacement revived a refused ban, or canceled an accepted unban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the core tester.
- **How it showed.** A demotion long after the heal banned its user and undid their moderation. A moderator's leave banned the member whom they had unbanned, and a closing removed a user who had rejoined.
- **Cause.** Only a copy fixed the point at which a change of the old room is judged. A change without one was judged by the current state in every run.
- **Fix.** Such a change gets a receipt, and is judged at its first ones. One receipt for a whole room was rejected: finding the first that covers a change would read all of them for each change.
- **Test.** `UpgradeVerdictTest`.
- **Cost.** One state event for each key with a change that is refused or needs no copy, from each server with a moderator. Without such a server, and on 0.4.0, the verdict stays open.

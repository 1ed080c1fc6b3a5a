# A canceled ban makes a demoted moderator's redaction take effect (open)

Found by independent testing of the core, on two honest servers. An administrator demotes a deputy, and a senior moderator demotes a moderator. On the other side the deputy bans the senior, the moderator redacts a message, and the creator's unrelated edit wins the power levels. The ban is canceled, but the message is hidden. By reading, it is not erased.

- **Cause.** A regression of [the fix for revealed spam](canceled-ban-of-demoted-user-reveals-spam.md). `RightRevocations.isEffective` counts the ban because the merged state authorizes it, although a demotion that lost its key canceled it. The checker has the same rule.
- **Not undone.** The earlier bug needs a chain that is one user shorter, so it is more likely.
- **Not tried.** Reading the ranked replay's canceled set.
- **Test.** None.

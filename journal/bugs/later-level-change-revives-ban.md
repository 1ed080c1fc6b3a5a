# A later demotion of its target revives a canceled ban

Found by independent testing of the core. A concurrent promotion of the target, or a raised threshold, canceled a ban. When the owner undid that after the heal, the ban was written again.
The cause, fix, test and cost are in [later-promotion-revives-canceled-bans.md](later-promotion-revives-canceled-bans.md).

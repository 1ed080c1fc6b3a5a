# One server's invites hide all others

Found by independent testing of the core. 1,000 invented invites with low room IDs took all 64 entries of `/sync`, also after each decline.

**Fix.** Each free entry goes to the inviting server that has the fewest. A client that already holds 64 sees another server's invite after its next answer, or its next initial sync.

**Test.** `PendingInviteTest.invitesOfOneServerHideNoneOfAnother`. **Cost.** None.

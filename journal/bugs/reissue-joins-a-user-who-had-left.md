# A rebuild accepted an invite for a user who had left

- **Found by** `ReissueDifferentialTest`.
- **How it showed.** Behind a gap, a user wrote, left and was invited again, and the join rule then changed. After the rebuild the user was joined.
- **Cause.** Each repeated join rule first repeated the joins of all users whose first waiting event proved one, also after their later leave.
- **Fix.** A waiting member event of the user ends that proof.
- **Test.** `FinalGapTest.userWhoLeftAndWasInvitedBehindTheGapDoesNotJoin`.
- **Cost.** None.

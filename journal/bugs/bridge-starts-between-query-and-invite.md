# A bridge that was just starting got an invite without the query for its user

- **Found by** a run of the interoperability tests.
- **How it showed.** The bridge could not join, because it had never registered the invited user. It showed once, and the cause is inferred.
- **Cause.** A refused connection counted as an answer to the query, and the transaction a moment later succeeded.
- **Fix.** A refused connection fails the attempt, so both are repeated.
- **Test.** None: the window lies between two connections.
- **Cost.** None.

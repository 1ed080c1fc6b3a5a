# The search for repairs was quadratic and ran in one task

**Found by** independent testing of recent fixes: after 4,000 changes of one level lost a merge, sends in other rooms waited 41 s, and again after each start.

**Cause.** Each lost revocation parsed and kept all later events of its key, and one poll visited all revocations, from the first again after each repair.

**Fix.** `KeyHistory` reads each event of a key once for all revocations, and indexes it by branch. The lifts of a revocation are a suffix of each branch, whose
maximum is cached. A pass keeps its cursor, starts at the newest revocation, and yields to the event loop after 64 steps.

**Test.** `RepairCostTest` bounds the allocated bytes for each change, and checks that one task does not finish the search.

**Cost.** Each merge still starts a pass over all local revocations outside their lineage. A query costs a binary search for each branch, and
`RightRevocations` still visits all concurrent power levels for each revocation that is due a repair.

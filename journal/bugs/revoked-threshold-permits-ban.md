# A revoked threshold in a replacement still permits a ban

- **Found by** a tester of the fixes, on real servers (RIGHT-38).
- **How it shows.** A revoked lowering of `ban` in a replacement still permits a concurrent ban of the old room. Unban the user.
- **Cause.** A change that was accepted only by a revoked decision stays accepted.
- **Fix.** None was tried.
- **Test.** None yet.

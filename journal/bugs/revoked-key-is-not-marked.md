# `weft federation list` did not mark a revoked key

- **Found by** the tester who followed the guide as a newcomer.
- **How it showed.** A revoked key looked like a valid one.
- **Cause.** The root directory kept no record of a revocation.
- **Fix.** `weft federation revoke` leaves a copy in the register.
- **Test.** `KeyCommandsTest.aRevokedServerIsDisconnectedAndReturnsWithANewKey`.
- **Cost.** A key that 0.4.0 or earlier revoked is marked only once the command is repeated.

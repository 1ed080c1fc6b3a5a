# The seeded encryption test expected shared keys from a removed device

- **Found by** the test itself, with the seed 20.
- **How it showed.** An invitee could not read the messages whose keys the inviter had shared.
- **Cause.** The inviter had logged out before the join. The server delivered the file, and matrix-sdk-crypto refused it "due to insufficient trust in the sender", as its log showed: it could no longer verify the device.
- **Fix.** The test requires shared keys only if the inviting device is still logged in.
- **Test.** `test_encryption_faults.py` with `WEFT_TEST_SEED=20`.
- **Cost.** None.

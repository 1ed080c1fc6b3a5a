# A sealed user in `additional_creators` lost the seal

- **Found by** a tester of the upgrade and bridge fixes.
- **How it showed.** The replacement showed the user's messages, and nobody could seal them again.
- **Cause.** An upgrade tested only the upgrader for a seal, although no seal binds any creator.
- **Fix.** An upgrade that names a sealed user gets 403. Lift the seal first.
- **Test.** `UpgradeSealTest.upgradeCannotMakeASealedUserACreator`.

# A replacement lacked its avatar for up to an hour after a heal (RIGHT-8)

- **Found by** the upgrade tester.
- **How it showed.** The avatar's server was unreachable at the upgrade, and the new room got 16 state changes before the heal.
- **Cause.** An unverified file counted as a refusal, whose retry delay doubles with each run, up to an hour.
- **Fix.** It is retried like an unreachable server, at least every 20 s.
- **Test.** `UpgradeOldRoomTest.avatarIsCopiedWithinTwentySecondsAfterManyRunsWithoutItsFile`.
- **Cost.** If the file is lost for good, the upgrader's server asks for it every 20 s, until a user sets another avatar.

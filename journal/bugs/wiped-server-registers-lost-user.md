# A stranger got a lost user's rooms on a wiped server that reached nobody

- **Found** in the work on [registration after a loss](registration-ignores-uncompared-server.md).
- **How it showed.** The stranger registered the user ID in a split. After the heal, the account read the earlier holder's private room.
- **Cause.** Such a server looks like a new one, which must register users, and nothing checked an account again when history returned.
- **Fix.** An account records that a client registered it. If an imported member event of that sender precedes the registration, the same write locks the account and ends its logins.
  Its display name is not copied into the returned rooms. The operator decides who gets the account, with `weft user reset-password`.
- **Order.** A restore also returns an account's own events, which must lock nothing. Timestamps alone would fail on a wiped machine without a clock. So they decide only
  if the server has restarted since the registration, and knew a peer or suspected a loss at that start.
- **Slow clocks.** An account that is registered while the server may lack events names its registration in all its member events, so a returned one without that locks it whatever the clock (`RegistrationTest.accountOfAWipedServerWithASlowClockIsLockedAfterARestart`).
  `weft restore` ends that, because data that the operator created in between has no such field.
  A server without seeds that started as new marks its accounts in the same way within 0.5 s of suspecting a loss (`accountOfAWipedServerWithoutSeedsIsLockedIfAPeerHasShownTheWipe`).
- **Not covered.** A wiped server without seeds that learns of another server and restarts before any peer has shown it the wipe, with a clock that was behind the earlier holder's joins (`accountOfAWipedServerWithoutSeedsAndWithASlowClockIsLockedAfterARestart`, expected to fail).
  It looks like a federation's first server, all of whose users would need the field. Locking on a timestamp in the future would lock rightful users of a resumed virtual machine.
- **Clock steps.** A member event that is written while the clock is before the registration names that registration, and locks nothing (`returnOfAJoinThatFollowedABackwardClockStepLocksNothing`).
- **Tests.** `RegistrationTest.accountOfAWipedServerGetsNoRoomOfAnEarlierHolder`, `lockOutlastsRestartsAndEndsWithAResetOfThePassword` and `returnOfAnAccountsOwnLaterEventsLocksNothing`.
- **Cost.** Three optional fields of an account. The rightful owner who registers again is locked too. So is a user
  whose server is rolled back, without a copy of its files, to before its first contact.

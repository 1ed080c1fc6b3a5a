# A restore dropped an account's mark, and a stranger read a lost user's room

Found by independent testing of the operator's tools, on real servers. A stranger registered a lost user's ID on a wiped server without seeds and with a slow clock. A peer showed the wipe, and the server was restored before the lost room returned.

- **Cause.** The first fix for [a wrong lock](restore-locks-account-marked-after-join.md) dropped every mark that followed the registration. The timestamps then decided.
- **Fix.** The mark stays, and exempts only the events that the account had written, by their IDs.
- **Test.** `RegistrationTest.restoreOverAContinuationKeepsTheMarkOfARegistration`, without seeds.
- **Cost.** That of the other fix.

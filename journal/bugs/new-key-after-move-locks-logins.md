# Moving a server and replacing its key locked out every user

- **Found by** the recovery tester.
- **How it showed.** Every token and password got 503 until `weft key recover`.
- **Cause.** A copied directory is a suspected loss, which locked the old log and with it all credentials.
- **Fix.** The old log is still kept, because the copy may be an old one. Only a known loss suspends credentials.
- **Test.** `RecoveryProcedureTest.movedServerWithANewKeyKeepsItsLogins`.
- **Cost.** Registrations still wait for `weft key recover`, with or without `--discard`.

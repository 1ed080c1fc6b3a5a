# `max_encrypted_members = 0` admitted encrypted rooms (OPS-4)

- **Found by** the newcomer tester.
- **How it showed.** A user of such a server joined a room that another server had encrypted, and wrote in it.
- **Cause.** The setting applied only to local changes of the state.
- **Fix.** It also refuses an invitee's join and each encrypted event. Members still read, leave, and follow an upgrade.
- **Test.** `DisabledEncryptionTest.userCannotSendInOrJoinARoomThatAnotherServerHasEncrypted`.
- **Cost.** None.

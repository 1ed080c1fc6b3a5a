# The checker permitted a wiped server's 503 without a time limit

- **Found** in the history of the tests: 45800fd added the allowance for rooms that only withholding members hold.
- **Fix.** It ends after the 60 s, plus 0.2 s a room, that [recovery.md](../../docs/reference/recovery.md#what-clients-see) gives: of contact with an honest member if the send must succeed, and with all servers if it may be refused.
  It always ends after 7 days. During an await the runner judges the time instead, because only it knows the rates of the links.
- **Test.** `checker/test/clients.test.js`, "a wiped server is catching up after an hour" and the cases beside it.
- **Cost.** A scenario that waits, without an await, for a recovery that its link cannot carry in 60 s now fails.

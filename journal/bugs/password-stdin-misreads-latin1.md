# `--password-stdin` stores another password

Found by the tester of leads. The reader replaced each byte that is not UTF-8 with U+FFFD. The command now fails and names the cause.

**Test.** `PasswordInputTest`. **Cost.** None.

# `--password-stdin` stores another password

Found by independent testing of earlier suspicions. The reader replaced each byte that is not UTF-8 with U+FFFD. The command now fails and names the cause.

**Test.** `PasswordInputTest`. **Cost.** None.

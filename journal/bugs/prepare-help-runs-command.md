# `weft prepare --help` ran the command

Found by the operator tester. The launcher ignored that command's arguments. It now prints the usage for any, and fails unless they ask for help.

**Test.** `scripts/test-operations.sh`. **Cost.** None.

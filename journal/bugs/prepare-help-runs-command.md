# `weft prepare --help` ran the command

Found by independent testing of the operator's tools. The launcher ignored that command's arguments. It now prints the usage for any, and fails unless they ask for help.

**Test.** `scripts/test-operations.sh`. **Cost.** None.

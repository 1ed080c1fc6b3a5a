# The operations test failed without a message on a busy machine

- **Found by** a run of the full test suite.
- **How it showed.** Its log ended after the installation.
- **Cause.** By the code: `grep --quiet` ends at the first line of `weft prepare --help`, so the second line can get SIGPIPE, which `pipefail` reports.
- **Fix.** `grep` reads all input.
- **Test.** `scripts/test-operations.sh`.
- **Cost.** None.

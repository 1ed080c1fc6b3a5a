# The changelog's remedy for missing rooms lost messages

Suspected in independent testing of the operator's tools, and reproduced on a real server.

- **Cause.** The remedy was to restore a new backup. `weft backup` needs a running server, so a message between the backup and the stop was lost unless a peer had it.
- **Fix.** The remedy restores a copy of the stopped server's data directory, which starts the same recovery.
- **Test.** Run on real servers with data of formats 5 and 6: the last message and its file stay, and the status shows `restored_backup`.

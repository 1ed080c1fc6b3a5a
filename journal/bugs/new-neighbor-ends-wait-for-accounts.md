# A new neighbor or an early backup ended the wait for lost accounts

- **Found by** the tester of data losses.
- **How it showed.** A wiped server reached only a newly installed one. Or a server without seeds was restored from a backup that preceded its first contact. Both ended lost logins, and let a stranger register their IDs.
- **Cause.** Any peer's list ended the wait for the directory, and only an empty disk began it. A restart forgot it.
- **Fix.** `LostDirectory` is stored. It ends when a server answers that knew this one before, or when all seeds have answered. A restore that reads the replaced data needs no wait.
- **Test.** `IncompleteDirectoryTest`.
- **Cost.** A lone server that is restored after a dead disk needs `weft accept-data-loss`, as after a wipe.

# A recovering server answered 404 for files

- **Found by** the record check, and independent testing of the clients.
- **How it showed.** A download got 404 while its citing event was still on its way. `/sync?since=` listed too few rooms.
- **Cause.** `CatchUpInterceptor` listed the endpoints that wait, and the list was incomplete.
- **Fix.** It now lists those that do not. Registration thereby also waits on a wiped server, before the loss is proven.
- **Test.** `CatchUpTest`.
- **Cost.** After any start, downloads, the directory, joins and registration wait for the reachable peers, for 1.5 s if there is none.

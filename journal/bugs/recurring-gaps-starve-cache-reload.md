# A room with recurring gaps kept the page from caching other rooms again

- **Found by** the web tester, by reading the code.
- **How it showed.** A room whose sync had a gap during each reload was reloaded again and again. Later rooms stayed without texts for offline use.
- **Cause.** Each reload started at the first room that needed one.
- **Fix.** Rooms take turns.
- **Test.** `web/test/client/relations.js`: "rooms whose gaps recur…".
- **Cost.** None.

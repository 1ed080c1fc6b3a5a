# Rooms with many invites took more heap than the limit of rooms assumes

- **Found by** the tester of the clients, as a lead.
- **How it showed.** With the shared caches full, each further room with 500 invites took 109 kB of heap, against the 64 KiB of `RoomLimit`. One user's share of rooms could so exceed the heap. No run went on until it did.
- **Cause.** Each room cached one state for every 8 of its state events, up to 1,024, and nothing limited the sum.
- **Fix.** The rooms share a budget for the entries beyond 16 of each cache. The cache that was written least recently shrinks first. Such a room then takes 49 kB (one run each, with `-Xmx128m` and a class histogram).
- **Test.** `FrontierBudgetTest`.
- **Cost.** A read of an older state of an idle room may rebuild it, as after a restart.

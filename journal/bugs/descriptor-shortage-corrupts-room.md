# A failed append was committed half done

- **Found by** independent testing of storage.
- **How it showed.** Without file descriptors zstd could not load. Sends then got 500 until a restart, and a wrong index stopped the room's replication for good.
- **Cause.** The library loaded at its first use. An exception under an HTTP handler became a 500, and its writes were committed. Only the protocol had a test with an injected exception.
- **Fix.** zstd loads at the start. Any exception in an append or its listeners discards the batch and reloads the server, as does an unexpected one in a handler or history slice that has written. `StoreRepair` deletes samples, origins and long texts without an event. `weft verify` checks branch heads, both indexes and stored packs.
- **Not done.** A handler's deferred stage aborts only through an append, because its writes cannot be told from those of other requests. A reload for every 500 would let one client stop a server.
- **Test.** `FailedTaskTest`, `FailedHandlerTest`, `StoreRepairTest`, `UpgradeTest`.
- **Cost.** Such an error now closes all connections for about 2 s. Verification decodes each stored pack, and takes 5 bytes of heap for each event of a room.

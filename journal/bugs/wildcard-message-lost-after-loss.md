# To-device messages for all devices were dropped after a loss

- **Found by** the recovery tester.
- **How it showed.** A message for `*` that arrived before `weft key recover` reached no device.
- **Cause.** It was expanded over the devices on the disk.
- **Fix.** While the log is incomplete, `DeferredWildcards` also keeps it for the devices that it has not reached.
- **Test.** `IncompleteLogTest.messageForAllDevicesReachesEachOnce`.
- **Cost.** A new table. A device that returns gets such messages only when the log is complete, and one that logs in meanwhile gets them too.

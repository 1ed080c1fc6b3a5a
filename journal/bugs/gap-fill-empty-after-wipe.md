# After a wipe, the gap of a limited timeline read as empty

Found by the record check. `/messages` up to the previous sync token returned nothing, so the client missed 80 messages.

**Cause.** For a room whose replay was deferred, the token stood for the end of the recovered log.

**Fix.** A pending room stands for the version at its own change number. A token excludes nothing of a room that awaits its replay.

**Test.** `ResumedClientTest.gapOfARoomWhoseReplayWasDeferredIsNotEmpty`.

**Cost.** The gap can include events that the client holds.

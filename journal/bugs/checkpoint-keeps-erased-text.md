# A checkpoint kept erased text

Found by the operator tester. It is [the same bug](crash-in-checkpoint-keeps-erased-content.md) as the storage tester's, with the same fix and test.

**Cost.** A purge fails while a checkpoint under 10 minutes old exists.

# A checkpoint kept erased text

Found by independent testing of the operator's tools. It is [the same bug](crash-in-checkpoint-keeps-erased-content.md) as the one in independent testing of storage, with the same fix and test.

**Cost.** A purge fails while a checkpoint under 10 minutes old exists.

# The render cache served erased text

Found by independent testing of storage. A server that was read during a heal served up to 199 of 200 erased messages in full, until the room's next event.

`RoomView.isUnchanged` took an unchanged log length as proof that nothing had changed, but an erasure appends nothing. It now compares the rule version too, which each erasure raises.
That covers `RenderCache` and `ChunkCache`. The tests had always read after a further event, or not before the erasure.

Test: `CanceledRedactionTest.erasureWithoutAppendReachesCachedRenderings`. Cost: one comparison.

# A join is refused above 64 tips

Found by independent testing of the core. In a silent room with 66 tips, an invited user's join got 403.

A server without a chain cannot write merge events, so its first event cites 64 tips. It took the newest, and the invite was the oldest. It now starts with the tips that hold the user's member event, the join rule and the power levels.

Test: `FirstEventTest`. Cost: none.

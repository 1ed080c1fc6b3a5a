# `/sync` omitted a redaction that history visibility hides

Found by independent testing of the clients, after a rejoin and after a split. It is the bug of [redaction-missed-across-rejoin.md](redaction-missed-across-rejoin.md), which has the cause, the fix, the tests and the cost.

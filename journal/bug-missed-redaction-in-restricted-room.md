# `/sync` omitted a redaction that history visibility hides

Found by the clients tester, after a rejoin and after a split. It is the bug of [bug-redaction-missed-across-rejoin.md](bug-redaction-missed-across-rejoin.md), which has the cause, the fix, the tests and the cost.

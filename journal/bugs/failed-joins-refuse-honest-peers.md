# Failing joins make honest servers refuse each other

Found by independent testing of heals. One user repeated a failing join ten times a second. After about 80, one server refused the other for too many requests, which stopped all their rooms.

Each client request sent a `Subscribe`, and each end counted it or its answer against a limit of two a second. `Subscription` now spends at most half of that limit on joins. Pacing alone would queue a retry loop without end, so waiting repetitions of a request share its failure, if they came before it asked any server.

Test: `DepartedServerTest.repeatedFailingJoinsCloseNoConnection`. Cost: after 32 failed joins of one room, a server asks each peer about it once a second.

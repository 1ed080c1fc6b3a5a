# A blocked pair on a LAN got no relay while a gap filled an unrelated link

- **Found by** the simulator's flapping runs: 20 of the first 60 seeds.
- **How it showed.** Two servers of a hub could not dial each other. Their room had not converged after 60 s, while a gap crossed a camp's flapping link.
- **Cause.** Any full WAN link of either end postponed the search and refused the circuit.
- **Fix.** A heal postpones only the relays and targets that are over a WAN.
- **Test.** `FlappingLinkTest.randomRunsConvergeWhileALinkFlaps`.
- **Cost.** None.

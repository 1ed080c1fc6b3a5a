# Where the time goes at full size: release 0.6.0

[full-size-0.5](full-size-0.5.md) has the table from which this work started.

## Questions

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| In `federation`, why do some sites get their first pack 4 s late, what do the loops compute in the heal, and how much of the heal time is the runner's probe? 28 servers show none of this | 50 with 8 cores, and a coordinator |
| Do the 1,000 servers of `headroom` complete their set-up, and do they refuse each other? | The same, with 20 servers on each |
| What do the first fixes gain in `remote-federation` and `federation`? | The same, in five sites |

# Release 0.4.0 on many machines

## Questions

Nothing since `1b6777a5` had run on more than 48 real servers. On 32 cores, 150 servers share a fifth of a core each, so their heal time measures the host.

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| With a core for each server, does `heal-150` heal in 2.5 s? If not, does detection, relaying or the import take the time? | 22 with 8 cores, and a coordinator |
| Do the 400 servers of `federation` heal on 32 cores? The development machine is never idle for the ten minutes that this takes | One with 32 cores |
| Those 400 servers need over 64 GiB. Where does the CPU go at half the size, with the same load on each server and the same share of a core (`federation-200`)? | One with 16 cores |
| With a core for each server, does `federation` heal in 4 s, and how do heal time and cost grow from 50 to 400 servers? | 58 with 8 cores; the three smaller sizes then share them |
| Why do several copies cross the cut already in `federation-50`, and what do they cost? The same run without site labels is the control | 16 with 8 cores |
| Does `federation-50` heal sooner if a near link is added only while the import waits? Two versions swap machines after each run | 16 with 8 cores |
| Does `remote-federation` heal in 60 s? A simulation of it had not ended after 45 minutes | 50 with 8 cores, in five sites |
| Does `headroom` converge at all, and lose nothing, if a tenth of its servers lose power in the heal? | 72 with 8 cores |
| A seed ran out of heap in that set-up. Does a total limit on queued messages let `headroom` run, with and without the power loss? | 72 with 8 cores |

# Release 0.4.0 on many machines

## Questions

Nothing since `1b6777a5` had run on more than 48 real servers. On 32 cores, 150 servers share a fifth of a core each, so their heal time measures the host.

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| With a core for each server, does `heal-150` heal in 2.5 s? If not, does detection, relaying or the import take the time? | 22 with 8 cores, and a coordinator |
| Do the 400 servers of `federation` heal on 32 cores? The development machine is never idle for the ten minutes that this takes | One with 32 cores |
| Those 400 servers need over 64 GiB. Where does the CPU go at half the size, with the same load on each server and the same share of a core (`federation-200`)? | One with 16 cores |

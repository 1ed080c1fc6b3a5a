# Where the time goes at full size: release 0.6.0

[full-size-0.5](full-size-0.5.md) has the table from which this work started.

## Questions

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| In `federation`, why do some sites get their first pack 4 s late, what do the loops compute in the heal, and how much of the heal time is the runner's probe? 28 servers show none of this | 50 with 8 cores, and a coordinator |
| Do the 1,000 servers of `headroom` complete their set-up, and do they refuse each other? | The same, with 20 servers on each |
| What do the first fixes gain in `remote-federation` and `federation`? | The same, in five sites |

## Method

Fifty virtual machines with eight AMD EPYC threads, and a coordinator. The MTU is 1,500, and the load generator and a user-space tunnel share the threads. Each run has a new seed, and ran once:

```sh
scripts/profile-heal.py run DIRECTORY FILE --hosts LIST --host-index I --dedicated-coordinator --pin-cores \
  --concurrent-fills --max-wait 30 --no-checker --seed N    # and --external-links for remote-federation
```

Servers wrote debug logs, and those of a few machines ran a sampling profiler. Machines differ in speed by up to a factor of two. All digests were equal at the end; the checker did not run.

## `federation` before the work on CPU time

At `4f6d1855`, seed 7301, the heal took **17.7 s**, and the median server 7.0 s.

- **The late sites wait for one relay each, not for handshakes,** which was the guess. The gap's first pack crossed at once, over a single edge. Two subtrees then ran 4 s late, with idle loops.
  One relay was on a machine whose hypervisor withheld 40% of the time. The other's edge was the only one whose round trip measured 5 ms instead of 2, so it counted as a wide-area link, started slowly and got the costly dense coding.
- **The very last server,** 5 s after the next, was a leaf on that starved machine. No protocol helps it; only less work does.
- **The probe.** Requesting every origin's last event ended at 18.6 s, so the shorter probe accounts for 0.9 s here. In `remote-federation` it accounts for 0.3 s. No server became faster by it.
- **No item dominates the CPU time** of a server in the heal's first 8 s: signatures 14%, TLS and sockets 8, link updates 8, commits 7, `/sync` and HTTP 9, decoding and authorization 6, appends 6,
  full collections 5, young ones 4, building packs 5, hashing 4, handshakes 3, `/metrics` 2. [removal-signatures](removal-signatures.md) addresses the first and half of the pack building.

## `remote-federation` after the first fixes

At `1d66670a`, seed 7303, the heal took **80.3 s**. No small room was late: they ended at 45 s, the busy rooms at 41 to 64 s, and the large room last.

- **The links are full, so only fewer bytes help.** 76 MB entered the site in 80 s, which is 90% of its links, and 36 MB left it. The gap is 23.5 MB. The net inflow of payload was 5.3 of 8.5 Mbit/s, and under 2.6 in the first 15 s.
- The site made 2,200 handshakes in the first 10 s, 4,600 in all, and still 20 a second after a minute. Its servers changed a parent at another site about 15 times a second throughout.
- Before the cut, delivery p99 was 7.4 s: live traffic and its overhead alone fill the thinnest links.
- A new rule for MTU black holes took cuts and slow peers for one 2,215 times, because it counted stalls for each IP address. No simulation had shown that. It was fixed after this run.

## 1,000 servers

`headroom` with a tenth of its gap, at `1d66670a`, seed 7302, with 20 unpinned servers on each machine. **The set-up completed, in 204 s,** and no server refused or throttled another.
From 75 to 135 s the machines were 50 to 77% idle, waiting for the last joins of a phase. The median server then had 260 connections.

The run's own timeout ended it 80 s into the heal, which had not converged. With 2.5 servers on a thread, loops waited for a core twice as long as they ran. Link updates took 19% of the samples in the heal, and 16% in the set-up.

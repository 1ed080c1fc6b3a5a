# Starting and joining 400 servers over thin links

**Problem.** The set-up of `field-federation` took 150 and 335 s. Its 22,000 remote joins took 128 s in both runs, and one run then waited 200 s for equal rooms.

The simulator gives set-up fast links, so it had hidden this. A temporary harness repeated the runner's joins, four at a time on each server, at the scenario's link rates.
All figures are single runs.

## The directory

In the first 17 simulated seconds, 204 MB of directory records crossed between sites, where the directory has about 200 KB. A new server answered every peer's digest
with its summary, and each peer sent all that it lacked. On real servers one seed held these copies in 113 MB of live heap, and peaked at 289 MiB.

| Change | Gain |
|---|---|
| A digest states its record count, many records come from one far peer at a time, and a new descriptor goes to three peers of other sites | 58 MB. Not measured apart |
| A seed encodes records as its connections take them | The seeds peaked at 213 MiB or less in the set-up of `field-federation`, and one with a profiler at 245. That is another scenario than the 289 |

**A mistake.** The second change charged each message as a response. A peer with half of its budget used pays a surcharge for each response, so the
seeds ignored new servers for minutes, and a real set-up failed. Simulations of 100 servers had passed. A transfer is now charged once.

## Joins

Each server of a site fetched its own copy of a room's history from the creator.

| Option | Result |
|---|---|
| Ask connected servers of the site first | Not built: it tells non-members who joins which room |
| The source names near members, and their history suffices | Not built: a hostile member could fail the join with a short history |
| The same, and the source then sends the rest (**chosen**) | In `JoinPrefetchTest`, under a tenth of a history of 3,000 messages crosses the link |

With 100 simulated servers on a quarter of the link rates, joins took 85.6 s before, 77.5 s with the directory change and 72.1 s with both.
**With 400 real servers they still take 128 and 136 s.** Those runs also had the installer's initial window and more servers on a machine.
The last joins probably wait for the handshakes of small rooms on the 2 Mbit/s link, which stays full to the end in the simulator.
Equal rooms took a further 45 and 57 s.

## What the runs found

| Run | Result | Cause |
|---|---|---|
| `federation` near `d435927` | 9.4 s; 3.6 times the permitted bytes | 61 trials of unused links while CPU limited the import |
| `headroom` with 112 servers and 700,000 events a side, at `dd51ea9` | 47.6 s; 3.3 times | 1,755 trials; up to 4.5 s of collections on a server |
| `backlog` with 48 servers, at `dd51ea9` | 22.7 s; 3.7 times | 2,726 trials; collections took 13% of the CPU |
| `field-federation` at `f59c29c` | No heal in 65 s | The thin links' round trip rose to 6 s, beyond the dial timeout. A site of 40 servers kept making 460 dials a second |
| The same at `75f6560` | 46.6 s; median server 18 s; 268 MiB | 15 small rooms took over 30 s. Of about 1,270 connections over the 2 Mbit/s link, 815 carried no stream |

A heap dump with 16 large rooms had 58 MB live, and no single large owner: shared caches 10 MB, state events 7, state keys 4.5, cached states and ancestries 5.5. Nothing was changed there.
Reading back and checking `federation` took 31 and 36 s on 58 hosts, so the checker was left alone.

## Faults of the runner

- **A cut leaked.** In a second run on the same hosts, two connections crossed the cut, and `federation-100` "healed" in 1.2 s. Probably they reused connection tracking entries of the
  first run, with source ports that no rule matched. A host now drops a server's packets from outside its port range.
- **A false violation.** An automatic seal of a restored server's user was written between a room's export and its summaries. The read-back now repeats if a room grew.

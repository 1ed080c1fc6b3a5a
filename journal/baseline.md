# The baseline

> **Superseded** by [the ranked tree](spanning-tree.md). The tag `baseline` keeps its code.

The tag `baseline` is commit `1f4b779`. It is the first version in which the demo, the tests of that time and both real clients pass.
Each origin pushes its own events to every member, every event carries a signature that every receiver checks, and each server
pulls a gap for itself from a peer that announced it. It already has the columnar pack format and the generational ID index, so it
is a stronger baseline than a row-by-row protocol would be. It runs with the C2 compiler. The independent checker did not exist yet, so
these runs compared the servers' digests only.

| Scenario | Where | Heal | Bytes over the cut | CPU a server in the heal | Peak memory |
|---|---|---|---|---|---|
| `smoke` | One busy 32-core host | 2.4 s | | | |
| `heal-pair` | The same host at 87% CPU, servers not pinned | 29.0 s | 104 an event | 27 s at most | 325 MiB |
| `heal-150` | 19 virtual machines of 8 cores, one core a server | 51.5 s | 8,697 an event: 3.7 GB, 111 times the guard | 34.5 s median | 347 MiB |

Each is one run at full size. [measurements.md](measurements.md) has the alternating comparisons.

Two costs dominate: a signature check on every event, and 75 copies of each side's gap over the healed link. At 10 Mbit/s those
3.7 GB would take 25 minutes each way, so the slow-link scenarios cannot finish within their timeout on this version.

## Comparing it with a later version

`scripts/measure-heal.sh` runs one shortened scenario with the present runner and the servers of any checkout. The baseline's own
runner lacks `--concurrent-fills` and several report fields, so using it would have changed the measurement along with the servers.
The runs below alternated on an idle 32-core machine, with both sides filling at once at 2,500 events a second and waits of 15 s.

| Scenario | Commit | Its heal, s | Baseline | Baseline's bytes over the cut | Host CPU, later version and baseline |
|---|---|---|---|---|---|
| `heal-radio` | `706dcaa` | 47.0, 46.6, 48.7 | 0 of 150 servers in 110 s, twice | 54.6 MB | 48–57%, 41–45% |
| `heal-pair` (8,000 a second, pinned) | `d1e4872` | 1.1, 1.2, 1.1 | 28.4, 28.9, 31.1 s | 41–43 MB | 6%, 4% |
| `heal-150` | `d1e4872` | 11.7, 11.8, 10.8 | 124, 110 and 135 of 150 servers in 240 s | 3.8–4.1 GB | 95–96%, 100% |
| `heal-satellite-no-sites` | `298ffcc` | 18.2, 17.2, 17.3 | 0 of 150 servers in 75 s, three times | 182–185 MB | 83–84%, 80–84% |

Over a slow link the baseline keeps the link full, and its small rooms do not converge within the timeout either. The later version sends 20 MB.
In `lone-camp`, on two cores of a busy machine and with fills at 1,000 a second, `706dcaa` took 28.0, 28.7 and 25.1 s from the last contact
and sent 1.7 to 1.8 MB. The baseline sent 7.2 and 7.8 MB, and none of its 30 servers converged in 130 s.

What went wrong:

- **The baseline cannot set up over the radio link.** In three of three runs a join failed after all retries. `BYPASS_LINKS_IN_SETUP`
  therefore applies the link only from the first step on. Only the baseline ran with it. In the three runs that alternated with those
  failures, `cc04e5b` healed in 45.8, 47.4 and 48.9 s, with fills at 2,000 a second and waits of 20 s.
- **The baseline cannot sustain the fill rate on 32 cores.** Its fills took 191 to 303 s, against 82 to 93 s, so a run takes 7 to 9
  minutes. The estimate was 5, and a limit of 480 s a run ended the first run of `heal-radio` before it had a report.
- **One baseline run of `lone-camp` failed in the fill**, when a server did not confirm a message. Set-up alone had taken 270 s on those two cores.
- **`heal-150-no-sites` has one baseline run on 32 cores, not three.** Audit scenarios overlapped its set-up and fill, and it took 18 minutes. Its heal had the machine
  to itself for all but its first seconds: 9 of 150 servers converged in 200 s, with 4.3 GB over the cut. Three runs of `31491c7` then took 21.5, 13.7 and 14.9 s, with 22 to 25 MB.
  I do not know why the first of them used 45% more CPU.

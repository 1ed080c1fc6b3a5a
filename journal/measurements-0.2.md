# Measurements from `0820655` to `ffbe72eb`

These figures come from several commits. Each keeps its method and the target of its time. [performance.md](../docs/performance.md) has the current ones, and defines the terms.
Only the table of `2070d4e` and later ones include the correctness fixes since `d310361`, which [lengthened](cost-of-the-fixes.md) `heal-pair` by 49 to 88%.

## Separate machines

Each server has one pinned core of an AMD EPYC virtual machine ([lab.md](../docs/internals/lab.md#several-hosts)). The machines differ in speed by up to a factor of two, and hypervisors withheld up to 42% of the busiest one's time.
Their network has user-space tunnels, an MTU of 1,500 between sites and a queue for each machine. Its lowest rate is 1 Mbit/s, so slower links ran at that rate.
Servers have no stated link rates. They have the installer's initial window, which the previous release, `9055715`, lacks.

```sh
./weft scenario run FILE --report report.json --hosts LIST --host-index I --dedicated-coordinator --pin-cores --external-links \
  --concurrent-fills --fill-rate 6000 --max-wait 15
```

The first three rows ran with the checker and their full waits, and fill at 5,000, the file's rate and 4,000 events a second. The `heal-` scenarios ran without the checker.

| Scenario, servers | Commit | Heal, s | Target | `9055715` | Peak MiB | Confirm p99, ms | Delivery p99, s |
|---|---|---|---|---|---|---|---|
| `unequal-links`, 48 | `a070f24` | 9.7, 10.5, 12.9 | 25 | 111–120* | **253–257** | **83–119** | **5.9–7.3** |
| `hostile-satellite`, 48 | `a070f24` | 14.9, 15.2, 24.7 | 25 | Over 200* | 233–254 | **27–70** | **2.1–3.5** |
| `field-federation`, 400 | `0820655` | **40.6** | 30 | | **263** | **166** | **5.6** |
| `federation`, 400 | `0820655`; `72bf749` | **8.7; 11.1** | 4 | 6.5* | **261**; 256 | **140; 116** | **4.0; 4.1** |
| `heal-pair` | `a070f24` | **1.47, 1.49, 1.55** | 1.0 | 2.08, 2.00, 2.26 | 213–226 | No load | |
| `heal-150` | `a070f24` | **4.3, 5.5, 4.9** | 2.5 | 6.1, 7.3, 4.3 | **246–258** | **88–121** | **4.8–5.1** |
| `heal-satellite`, 150 | `a070f24`; `e7e0e65` | 11.8, **13.3; 12.8, 13.5** | 12 | 16.9 | **240–259** | **43–112** | **1.7–2.3** |
| `heal-satellite-no-sites`, 150 | `9e6827d` | **13.0, 14.9** | 12 | 14.5* | 245 | **85–105** | **2.1–4.5** |
| `heal-radio`, 150 | `a070f24` | **52.8, 68.7** | 38 | 46.8 | **248–258** | 29–34 | **0.4–4.1** |

\* From earlier runs. The other runs of `9055715` alternated with the current ones.

Latencies cover the heal, and delivery is within a side. Their targets are 50 ms and 2 s, and the memory's is 256 MiB.

- The checker found no violation, also in the first `federation` run and in `scale/power-loss` on 400 servers, which healed in 11.7, 11.3 and 18.7 s. The second `federation` run had debug logs.
- No shaped link carried more than 0.88 of its permitted bytes in the labelled scenarios. `federation` used **2.1 to 2.7** times its bytes.
- Small rooms end `field-federation` and `hostile-satellite`. The set-up of `field-federation` takes **189 s**, for a target of 150.
- Without the installer's window, `heal-satellite` took **14.8 s**. With 500 MB of pending attachments (`--pending-attachments 500`), it took 13.7 and 13.8 s at `e7e0e65`, about 5% longer.
- Delivery p99 is **7 to 9 s** just after the cut in `field-federation`.
  On a fast network it is normally **48 to 106 ms** in `heal-150` (37 to 41 at `9055715`), and **182 to 195 ms** in `federation`.
- Clients have the gap of `heal-150` after **7.8 to 8.3 s**, for a target of 4.

## One machine

These runs of `2070d4e` had an otherwise idle virtual machine with 32 faster AMD EPYC cores, and emulated links ([method](cost-of-the-fixes.md#method)).

```sh
./weft scenario run FILE --report report.json --concurrent-fills   # heal-pair: --fill-rate 6000, and --pin-cores or --no-checker
```

| Scenario | Heal, s | Target | Across the cut, MB | Peak MiB | Confirm p99, ms | Delivery p99, s |
|---|---|---|---|---|---|---|
| `unequal-links` | 13.5, 13.1, 17.4 | 25 | 24.0–25.3 | 241–243 | **80–99** | **7.2–9.6** |
| `hostile-satellite` | 15.7, 16.2, 18.6 | 25 | 11.4–13.7 | 233–240 | **173–323** | 1.1–**5.1** |
| `heal-pair`, one core a server | **1.67, 1.85, 1.59** | 1.0 | 14.8 | 220–225 | No load | |

- The checker ran in these runs, and found no violation.
- In the first 5 s of the cut, delivery p99 is **3.4 to 9.2 s** in `unequal-links`, and **2.7 to 3.8 s** in `hostile-satellite`. Before the cut, the latter has 2.0 to **8.5 s**.

`ffbe72eb` ran on such a machine with new seeds, unpinned, and with `--no-checker --max-wait 5`. `heal-pair` ran beside `moderated-gap`, and alternated with `1b6777a5`, which took 1.28, 1.17 and 1.36 s.

| Scenario | Heal, s | Target | Peak MiB | Confirm p99, ms |
|---|---|---|---|---|
| `heal-pair` | 0.77, 0.75, **0.81** | 0.8 | 232–238 | No load |
| `moderated-gap` | 4.45, 4.34, 4.47 | 5 | 251–**259** | No load |
| `moderated-stages`: first stage; second | **2.55, 2.48, 2.69**; 1.54, 1.74, 1.74 | 2 | 217–225 | **62–77** |

An earlier commit, `238d722`, healed `heal-150` in **12.7, 11.7 and 13.8 s** on such a machine, for a target of 10 ([method](import-redesign.md)).

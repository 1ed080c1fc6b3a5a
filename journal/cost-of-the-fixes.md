# What the correctness fixes cost together

Each file in `bugs/` has the cost of its fix in availability and formats. This file has their sum in time, bytes and memory, from d310361 to 2070d4e. The fixes are kept whatever it is.

| Median of three runs | d310361 | 2070d4e | Ranges overlap |
|---|---|---|---|
| `heal-pair`, one core a server: heal | 1.11 s | **1.67 s, 49% longer** | No |
| `heal-pair`, unpinned: heal | 0.68 s | **1.28 s, 88% longer** | No |
| `unequal-links`: heal | 21.2 s | 13.5 s | Yes |
| `unequal-links`: confirm p99 in the heal | 34 ms | **88 ms** | No |
| `hostile-satellite`: heal | 19.0 s | 16.2 s | Yes |
| `hostile-satellite`: bytes across the cut | 14.4 MB | 12.2 MB | No |
| `hostile-satellite`: confirm p99 in the heal | 22 ms | **198 ms** | No |
| `hostile-satellite`: confirm p99 before the cut | 20 ms | **53 ms** | No |
| `hostile-satellite`: delivery p99 in the first 5 s of the cut | 0.69 s | **3.22 s** | No |
| `hostile-satellite`: CPU time of the heal | 132 s | **182 s** | No |
| `hostile-satellite`: peak memory | 224 MiB | **238 MiB** | No |

**Bold** figures are worse. `heal-pair` now misses its target of 1 s in every run, and so does the confirm p99 in a heal its 50 ms. Three runs with overlapping ranges do not show that the other two heals became faster.

No cause was profiled, and no fix was measured by itself. One candidate is the [ranked replay](revocation-replay.md#cost), which resolves a heal 3 to 4 times as slowly.

## Method

Each scenario ran on its own idle virtual machine, with 32 AMD EPYC cores and 128 GiB. The commits alternated, d310361 first, three times each and without a warm-up. No run was discarded or repeated.
Both ran the same scenario files, each with its own runner, hostile servers and checker, and so with its own default room version. As root in each checkout:

```sh
scripts/install-packages.sh && (cd checker && npm ci) && ./weft build
./weft scenario run scenarios/unequal-links.json --concurrent-fills --report report.json
./weft scenario run scenarios/hostile-satellite.json --concurrent-fills --report report.json
./weft scenario run scenarios/heal-pair.json --concurrent-fills --fill-rate 6000 --pin-cores --report report.json
./weft scenario run scenarios/heal-pair.json --concurrent-fills --fill-rate 6000 --no-checker --report report.json
```

Heal time, bytes (`cut_bytes`) and the heal's CPU time are those of the report's first await. CPU time is the sum over honest servers, and memory their highest peak in the whole run.
The 48 servers shared the cores: the host was 30 to 64% busy in their heals, and the hypervisor withheld at most 2% of a run's time.

## Every run

Each cell has the three runs in order.

| `heal-pair` | d310361, one core | 2070d4e, one core | d310361, unpinned | 2070d4e, unpinned |
|---|---|---|---|---|
| Heal, s | 1.220, 0.887, 1.114 | 1.665, 1.846, 1.588 | 0.681, 0.671, 0.694 | 1.277, 1.190, 1.344 |
| Clients have the gap, s | 2.21, 1.74, 2.15 | 2.57, 3.04, 2.66 | 1.41, 1.63, 1.75 | 2.60, 1.97, 2.45 |
| Across the cut, MB | 14.8, 14.8, 14.8 | 14.8, 14.8, 14.8 | 14.9, 14.8, 14.8 | 15.0, 14.9, 14.9 |
| CPU in the heal, s | 2.26, 1.50, 1.81 | 3.18, 3.62, 2.90 | 1.94, 1.83, 1.70 | 3.87, 3.22, 3.61 |
| CPU in all steps, s | 72, 72, 70 | 77, 86, 82 | 73, 75, 76 | 98, 81, 92 |
| Peak MiB | 208, 220, 196 | 225, 224, 220 | 199, 229, 217 | 221, 238, 231 |
| Violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0, without the checker | 0, 0, 0, without the checker |

`heal-pair` has no load, and so no latencies.

| | `unequal-links`, d310361 | 2070d4e | `hostile-satellite`, d310361 | 2070d4e |
|---|---|---|---|---|
| Heal, s | 32.4, 21.2, 16.7 | 13.5, 13.1, 17.4 | 22.7, 19.0, 17.4 | 15.7, 16.2, 18.6 |
| Small rooms, s | 5.9, 7.8, 5.9 | 6.1, 7.7, 4.7 | 19.9, 15.2, 17.4 | 15.7, 15.6, 17.8 |
| Across the cut, MB | 29.7, 26.6, 24.1 | 24.4, 24.0, 25.3 | 16.1, 14.4, 14.1 | 11.4, 12.2, 13.7 |
| Highest share of a link's permitted bytes | 0.72, 0.72, 0.71 | 0.73, 0.73, 0.74 | 0.79, 0.69, 0.63 | 0.66, 0.67, 0.77 |
| Delivery p99 before the cut, s | 1.50, 1.43, 1.07 | 1.10, 1.21, 1.06 | 3.98, 9.77, 5.12 | 1.98, 3.48, 8.49 |
| Delivery p99 in the split, s | 1.06, 1.06, 1.15 | 1.20, 1.06, 1.24 | 3.56, 1.81, 0.04 | 0.08, 0.10, 3.26 |
| Delivery p99 in its first 5 s, s | 8.18, 8.12, 9.11 | 9.15, 6.07, 3.40 | 0.69, 1.48, 0.02 | 2.73, 3.22, 3.75 |
| Delivery p99 in the heal, s | 19.17, 10.47, 8.04 | 8.32, 7.25, 9.58 | 4.19, 4.87, 0.42 | 5.07, 1.07, 5.12 |
| Confirm p99 before the cut, ms | 8, 8, 8 | 10, 10, 9 | 26, 20, 16 | 53, 61, 32 |
| Confirm p99 in the split, ms | 8, 7, 8 | 8, 8, 7 | 13, 6, 7 | 8, 13, 51 |
| Confirm p99 in the heal, ms | 34, 32, 34 | 88, 99, 80 | 27, 22, 20 | 173, 198, 323 |
| CPU in the heal, s | 384, 259, 225 | 253, 245, 286 | 149, 132, 121 | 173, 182, 230 |
| CPU in all steps, s | 1,759, 1,557, 1,590 | 1,723, 1,658, 1,626 | 825, 828, 839 | 913, 922, 995 |
| Peak MiB | 240, 244, 239 | 243, 243, 241 | 224, 224, 218 | 233, 240, 238 |
| Peak MiB of the median server | 203, 202, 199 | 209, 216, 212 | 201, 202, 198 | 211, 215, 215 |
| Violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Misses in `split_delivery` | Not reported | 1, 1, 1 | Not reported | 1, 1, 4 |

- Every run of 2070d4e under load missed the [bound on delivery within a side](bugs/cut-stalls-delivery-within-side.md), and would fail with `--require-split-delivery`.
  In `hostile-satellite`, 4, 2 and 6 of one side's 45 deliveries in the first 5 s were late. That sample is small because the load stops at the cut.
  The third run also had 3 late of the other side's 57, and 1.4% and 2.4% of the sides' deliveries over the whole split.
- The runner's own target, 10 s + 1.5 × the floor, is 20.5 s for `unequal-links`, which d310361 missed twice. For `hostile-satellite` it is 14.8 s, which every run missed.

## An earlier comparison

`heal-pair` on an idle 32-core machine, three alternating runs of each commit:

| Commit | Heal, s | Median |
|---|---|---|
| d310361 | 0.734, 0.662, 0.752 | 0.734 |
| 25194c8 | 1.228, 0.814, 0.852 | 0.852, 16% longer |

25194c8 precedes the signatures that packs keep at power events, the stored tags of unshared rooms, and the ranked replay.

# What the fixes of 0.5.0 cost

Each file in [`bugs/`](bugs) has its fix's cost in formats and availability. This entry has the heal times, from alternating runs on an otherwise idle machine of 32 cores.

All ran with `--no-checker`: `heal-pair` with `--concurrent-fills --fill-rate 10000`, `moderated-stages` with `--max-wait 5`, and `remote-site` with `--concurrent-fills --fill-rate 5000 --max-wait 8`.
Each commit has its own default room version.

| Seconds | f9e41ccd | a96c7639 |
|---|---|---|
| `heal-pair`, servers | 0.90, 0.67, 0.75 | 0.87, 0.73, 1.05 |
| The same, clients | 1.97, 1.66, 1.98 | 2.55, 2.56, 2.61 |
| `moderated-stages`, first stage, servers | 2.47, 3.01, 2.49 | 2.76, 2.61, 2.26 |
| The same, clients | 3.61, 4.38, 3.60 | 4.23, 4.05, 3.50 |
| Second stage, servers | 1.56, 1.69, 1.79 | 2.08, 1.97, 1.73 |
| The same, clients | 2.54, 3.13, 2.72 | 3.82, 3.11, 3.07 |
| CPU time of the run | 437, 471, 462 | 485, 487, 473 |
| `remote-site`, servers | 52.4, 43.1, 43.6 | 48.6, 51.6, 45.0 |
| CPU time of the run | 1,681, 1,539, 1,628 | 1,659, 1,734, 1,569 |

Every range of the servers' times overlaps the old one, although each median is higher. The clients of `heal-pair` catch up 0.6 s later, and `moderated-stages` takes 5% more CPU time.
Peak memory rose by 9 MiB there, and by 5 MiB in `remote-site`. The causes are not traced. Unread counts now read every text, for mentions by name, which is a candidate.

Earlier commits gave 0.92, 0.82 and 0.87 s for `heal-pair` (c86f22d7, against 0.92, 0.63 and 0.78), with the same delay of the clients, and 0.84, 0.76 and 0.84 s (383ead46, against 0.70 and 0.73).

## The fixes of rebuilds, upgrades and departed servers

The same method, without `remote-site`. The host took up to 10% of the CPU time in `moderated-stages`. A few small fixes of `core` and `federation` follow 5acc4d64.

| Seconds | f9e41ccd | 5acc4d64 |
|---|---|---|
| `heal-pair`, servers | 0.80, 0.83, 0.66 | 0.94, 0.51, 0.96 |
| The same, clients | 2.13, 2.41, 1.98 | 2.91, 2.06, 2.90 |
| `moderated-stages`, first stage, servers | 3.34, 2.83, 2.29 | 2.42, 3.16, 2.81 |
| The same, clients | 4.78, 4.15, 3.35 | 3.70, 4.62, 4.21 |
| Second stage, servers | 2.47, 2.00, 1.43 | 1.67, 2.37, 2.12 |
| The same, clients | 3.91, 3.35, 2.36 | 2.96, 4.02, 3.41 |
| CPU time of the run | 477, 471, 419 | 464, 496, 485 |

All ranges overlap. The median of the clients of `heal-pair` is 0.8 s later, and the median server's peak memory in `moderated-stages` is 4 MiB higher.

## The last fixes

The same method, with all three scenarios, and no violation in any run. Small fixes of uploads and erasure in `federation` follow 6fdaf681.

| Seconds | f9e41ccd | 6fdaf681 |
|---|---|---|
| `heal-pair`, servers | 0.77, 0.68, 0.77 | 0.71, 0.70, 0.93 |
| The same, clients | 1.99, 1.79, 2.34 | 2.34, 2.25, 3.20 |
| `moderated-stages`, first stage, servers | 2.40, 2.25, 2.41 | 2.67, 2.47, 2.78 |
| The same, clients | 3.68, 3.30, 3.36 | 3.99, 3.72, 4.17 |
| Second stage, servers | 1.67, 1.60, 1.75 | 2.15, 1.60, 1.79 |
| The same, clients | 2.70, 2.74, 2.89 | 3.49, 2.83, 3.34 |
| CPU time of the run | 444, 423, 435 | 465, 459, 474 |
| `remote-site`, servers | 41.9, 50.0, 46.7 | 45.2, 65.3, 40.9 |
| The same, convergence before the cut | 2.32, 1.72, 3.13 | 3.94, 5.50, 3.55 |
| CPU time of the run | 1,520, 1,575, 1,514 | 1,568, 1,903, 1,737 |

Three ranges no longer overlap: the first stage of `moderated-stages` is 0.27 s later, its CPU time is 7% higher, and `remote-site` converges 1.6 s later before its cut.
The median server's peak memory is 9, 5 and 3 MiB higher in the three scenarios. One heal of `remote-site` took 65 s, more than any earlier one. No cause is traced.

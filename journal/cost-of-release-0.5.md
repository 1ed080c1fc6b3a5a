# What the fixes of 0.5.0 cost

Each file in [`bugs/`](bugs) has its fix's cost in formats and availability. This entry has the heal times, from alternating runs on an otherwise idle machine of 32 cores.

`heal-pair` ran with `--concurrent-fills --fill-rate 10000`, and both with `--no-checker`. Each commit has its own default room version.

| Seconds | f9e41ccd | c86f22d7 |
|---|---|---|
| `heal-pair`, servers | 0.92, 0.63, 0.78 | 0.92, 0.82, 0.87 |
| `heal-pair`, clients | 2.02, 1.83, 1.95 | 2.54, 2.64, 2.53 |
| `moderated-stages`, first stage, servers | 2.69, 2.48, 2.38 | 2.49, 2.79, 2.46 |
| The same, clients | 3.83, 3.63, 3.40 | 3.76, 4.12, 3.82 |
| Second stage, servers | 1.66, 1.93, 1.90 | 1.94, 2.01, 1.98 |
| The same, clients | 2.60, 3.01, 3.09 | 3.37, 3.66, 3.72 |

The servers heal up to 0.1 s later at the median, clients catch up 0.2 to 0.6 s later, and the runs take 6% more CPU time. The cause is not traced. Unread counts now read every text, for mentions by name, which is a candidate.

Earlier commits gave 0.84, 0.76 and 0.84 s for `heal-pair` (383ead46, against 0.70 and 0.73), and 2.26 and 2.62 s for the first stage (92f58309, against 2.75, 2.57 and 2.46). A time limit cut off one run of each comparison.

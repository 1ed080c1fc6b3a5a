# What the fixes of 0.5.0 cost

Each file in [`bugs/`](bugs) has its fix's cost in formats and availability. This entry has the heal times, from alternating runs on an otherwise idle machine of 32 cores.

| `moderated-stages`, s | f9e41ccd | 92f58309 |
|---|---|---|
| First stage | 2.75, 2.57, 2.46 | 2.26, 2.62 |
| Second stage | 1.86, 1.82, 1.96 | 2.02, 1.92 |

The third run of 92f58309 has no figure: it reached a limit of 130 s while its checker ran, and its virtual machine had waited 444 s for the host's CPUs.

| `heal-pair` with `--concurrent-fills --no-checker --fill-rate 10000`, s | f9e41ccd | 383ead46 |
|---|---|---|
| Heal | 0.70, 0.73 | 0.84, 0.76, 0.84 |

A limit of 55 s cut off the figure of one run of f9e41ccd. The heal is about 0.1 s slower, and the cause is not traced. Unread counts now read every text, for mentions by name, which is a candidate.

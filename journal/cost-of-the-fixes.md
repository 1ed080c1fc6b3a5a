# What the correctness fixes cost together

Each `bug-*.md` file has the cost of its fix in availability and formats. This file has their sum in time. The fixes are kept whatever it is.

`heal-pair` on an idle 32-core machine, three alternating runs of each commit:

| Commit | Heal, s | Median |
|---|---|---|
| d310361 | 0.734, 0.662, 0.752 | 0.734 |
| 25194c8 | 1.228, 0.814, 0.852 | 0.852, **16% slower** |

The ranges of CPU time and memory overlap. The cause was not profiled.

Later fixes are not in these figures: the signatures that packs keep at power events, the stored tags of unshared rooms, and the [ranked replay](revocation-replay.md#cost), which resolves a heal 3 to 4 times as slowly.

# The test suite on two cores

## Problem

On two cores, a join between two servers inside one JUnit test failed with "no server of room is reachable" after 86 s. The same
test takes 3 s alone. The first guesses were a change in `JoinFetcher`, and the 5 s timeout of a handshake. Neither was the cause.

## Cause

The logs' timestamps showed that the test had run beside two scenarios with 20 servers. The lab starts each server with `setsid`,
and with `kernel.sched_autogroup_enabled` Linux divides CPU time equally between sessions. Maven, the test's JVM, both scenario
runners and their load generators were one session, so together they had the share of one server.

Six busy processes beside twenty others on two cores, twice each:

| The twenty run | One of the six gets |
|---|---|
| In the same session | 6.5–8.5% of a core |
| Each with `setsid` | 1.5–1.6% |

My first attempt at this measurement showed the opposite. It ran on cores that other jobs in the same Linux session were using.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts in the test or the product | Rejected: no timeout is right for 1% of a core |
| Servers in process groups instead of sessions | Not built: equal shares are right for servers, which stand for separate machines |
| A session for each stage | Built. Beside 20 servers it would still leave a stage 9% of a core |
| Scenarios last, one at a time on two cores | Built. `faults` and `hostile` took 146 s together and 45 + 73 s one after the other |

## CPU time

CPU-seconds on two cores of a shared host, one run each. The host's load moves them by a third.

| Stage | Before | With C1 only in the runner |
|---|---|---|
| `java` | 418 | |
| `scenario-hostile` | 167 | |
| `operations` | 128 | |
| `interop` | 115 | |
| `scenario-faults` | 94 | 68 |
| `web` | 88 | |
| `multi-host` | 86 | 63 |
| `scenario-moderation` | 62 | 47 |
| The five others | 106 | |

The JUnit tests without compilation, all three at the same time on separate cores:

| Test JVM | CPU-seconds |
|---|---|
| G1, C1 and C2 (the default) | 380 |
| Serial collector | 361 |
| Serial collector, C1 only | 278 |

In a profile of the lab's tests, the compilers took 36%, signatures 11% and zstd 6%; no method of ours took 2%. So the gain was in
the JVM's options, and no test was shortened. C1 is also what a server runs with. A `cluster` command takes about 1.4 CPU-seconds,
and `-XX:-AOTReplayTraining` saves a sixth of that (1.29–1.45 against 0.99–1.45 s in three runs).

Whole runs in a new clone on two cores, with the host's other cores busy. Tests were added between them.

| Commit | Tests | Time |
|---|---|---|
| a8b9b00 | 999 | 12:11 |
| 7b78626 | 1,084 | 11:05 |
| 73926fc | 1,105 | 13:49 |
| 84a018f | 1,110 | 14:27 |
| 26fb27c | 1,111 | 15:31 |

The last run misses the limit of 15 minutes. No run was made on an idle host. The cores were idle for 5% of it. About 27% of the samples of running threads were C1 compilers, probably because
most of the JVMs are short-lived. `interop` takes 269 CPU-seconds, with 76 `cluster` commands. A larger heap for Maven changed
nothing (93 against 95 CPU-seconds for compilation and lint).

## 1,500 tests

At ec0a588 a run on two cores took 21:09, of which `java` took 998 s and `interop` 814 s. That is close to the stage timeout of
1,200 s, so the timeout is 3,600 s below eight cores. On 32 busy cores the Java tests took 7:06 in one JVM and 3:23 to 3:58 in
five. `interop` is then the longest stage, at 369 to 424 s.

## A new machine

`.ci/run` in a minimal Debian 13 root with only a JDK installed its 13 packages and downloaded everything else. It found:

| Failure | Cause |
|---|---|
| Errors from every `cluster` command | Java 25.0.5 checks the cached class path after a release has moved, by replacing the common prefix of its entries. The lab's jars shortened that prefix. Java 25.0.3 accepted the same cache. They are now below the server's |
| `interop` failed without output | black 25 formats a docstring differently from black 23, and `--quiet` hid which |
| The status page's test | With DejaVu Sans the lag column was off a phone's screen |
| `operations` never ended | Another run held its fixed ports, and the page's loop waited for a server that had exited |
| No `mkfs.ext4` | It was missing from the list of packages |

Debian 12 packages Node.js 18, which is too old, so the script now says that before it builds.
At e86720f, 13 of the 14 stages pass there. `scenario-power-loss` cannot mount its images, because the container has no loop device.

## Ports of stopped servers

One CI run failed with "Address already in use". In-process servers listened on ports that the kernel had chosen, and while a test had one stopped, another process could get its port.
`LocalFederation` now keeps a socket bound to each port without listening (`LocalFederationTest`). In a namespace with four ephemeral ports, neither `bind` to port 0 nor `connect` then received that port.
Clusters were not affected: their ports are below the ephemeral range.

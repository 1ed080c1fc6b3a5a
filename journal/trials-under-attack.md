# Trials on thin links under attack

> **Partly superseded** by [ranges](gap-ranges.md), which replaced the trials of several links.

## Problem

At d435927, a sweep of 103 generated networks (seeds 101 to 300, at most 50 servers) missed the heal target in 14 and broke P4 in two. Ten misses were heals through
one pair ([connection-planner.md](connection-planner.md)). The others had hostile members beside a link under 2 Mbit/s. A list of every stream between sites, with its
times and bytes, showed three causes.

1. **Trials caused trials.** A trial ended after three periods although its pack was arriving, and twice as many servers started in each turn. In seed 102 more than 30 trials
   requested the same 169 KB, and each slowed the others.
2. **A proven attacker was trusted again a second later**, by each server and in each room. It became a parent, was tried as a source, and took its own copy across the link.
3. **Closing a stream did not stop its bytes.** A replayer had already written megabytes to its socket.

## Steps

Simulated single runs, in seconds, each on top of the last. Other changes landed between the rows, and any change of timing moves these seeds by tens of seconds, so only large steps count.
90 and over is the timeout.

| Change | Seed 102 (target 22) | 200 (23) | 5007 (37) | Others |
|---|---|---|---|---|
| d435927 | 94 | 90 | 49 | 181: 52. 5040: 14.5. 162: 12.4 |
| Probation in all rooms | | | 48 | 5040: 7.8 |
| A subscription reports the gap at once; trials live while chunks arrive; any server that supplies its site compares links; a peer on probation is served slowly | 94 | 90 | 38 | 181: 8.5. 162: 6.5 |
| One more server in each turn; a liar's old reports delay nobody | 72 | 73 | 38 | |
| One trial on a link while its pack arrives; verdicts by byte rate | 50 | 90 | 36 | |
| The simulator closes a refused connection's window, as the server does; replays are proof before `CAUGHT_UP` | 27 | 58 | | |
| An event that one stream repeats is proof | | 89 | | 423: 84 to 36 |
| A connection that pushes an unwanted large pack is reset; a sole contact is tried at once; shorter turns on a link without a queue | 23 | 13 | | 499: 22 to 19 |

The simulator row is no gain of the product. The model had let each refused connection take 128 KB.

## Forks over 256 kbit/s

The script of seed 558893 (`ForksOverSlowLinkTest`) still missed 60 s on 2 of 48 seeds after the first five changes. The honest server kept two streams on the full link for 18 s,
because forks do not lengthen a chain and so are no goodput. A trial is now compared with the byte rate of the stream on its link, and the log's forks put their origin on probation.
Those two seeds then took 50 and 47 s, and six more 34 to 52 s.

Eight seeds were too few. At 9e6827d the script **misses 60 s on 7 of 48 seeds**, and the others take 38 to 59 s, which is worse than before. I did not find which change did that.
The three seeds in the test pass.

## Servers short of CPU

With 400 real servers on a fast network, `federation` took 9.4 s and 3.6 times its bytes at d435927: the tops of eight sites tried each other's links while the import was the limit.
Other links are now tried only while the import waits for the network, and a trial on a short path gets credit for one pack.

## Wrong guesses and failures

- **Linear turns alone.** A false report then delayed the only server with a path by 24 s (seed 199). The linear wait now counts from the start of the reports.
- **Lowering the allowance for late chunks** from 256 to 96 KiB. With queues of 6 to 12 s, honest servers were refused five times in one real run. Chunks now count as late only after a ping was answered.
- **Deleting the delay after needless trials.** I took a failing test for its cause and restored it as `TrialBudget`; the cause was re-parenting. It stays for relays that lack CPU, and its gain by itself is unmeasured.
- **Reopening an overtaken tree edge after one period without a pack.** On 32 kbit/s it took a third of the link again and again: 122 s, against 95 s when it stays closed.
- **Sharing accusations within a site** was not built. It would save each server the cost of its own proof, but one hostile server could frame every distant one.

## What remains

A top server that withholds takes one copy across the link before the next server takes another, and without traffic before the heal nothing shows it.

Of 1,000 unseen networks at a070f24, 42 missed the target and 9 broke P4. I traced three. [20605](bugs/request-floods-fill-thin-link.md) and [20655](bugs/searches-and-trials-fill-thin-link.md) were fixed later, and had further causes.

| Seed | Cause | Tried |
|---|---|---|
| 20267 | Offers and small unrequested chunks, sent to each of 68 servers, fill 4 Mbit/s. Honest receipts add 3.9 MB | Nothing. An honest server can have hundreds of offers, so a limit needs a window at the sender first |
| 20605 | Two request floods on 0.5 Mbit/s. Each server answers about 30 KB before it refuses | Nothing |
| 20655 | No attacker. The cut divides two sites of about 50 servers on 0.65 Mbit/s, and dozens of them request the same pack | Turns by rank without a cap, and a backoff, while the link is full. Still no heal in 90 s, so not kept. These servers may hear no report of the gap |

`federation` still takes 8.7 to 11.1 s and over twice its bytes. Under load its round trips exceed 5 ms, so site tops still compare links.
Without labels, the 75 servers of one site appear to give it several names: `heal-satellite-no-sites` took 22.3 s at a070f24, and a later trace shows `unused_link` trials on its only link. Equal round trips now count as one link.

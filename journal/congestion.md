# Congested links and busy hosts

## The problem

Two failures had one cause: fixed timers took slowness for failure, and the reaction added load.

- 150 servers on one 200 kbit/s link never healed. In 200 s they made 3,262 handshakes and sent 16 MB of `Subscribe` and 67 KB of packs.
- 150 servers on 32 cores took 26 to 40 s and sent 6 to 23 times the permitted bytes. The debug log of 50 servers on 10 cores showed why:
  servers grafted 1.0 to 1.3 s after their first pack, while the relay above was still importing the second.

The simulator had hidden part of this. Its links had unlimited queues, and the round trip that it reported left out the queue. Both are fixed, so
the figures below are not comparable with those in [dissemination-comparison.md](dissemination-comparison.md).

## Steps

Each row adds to the one above. All are simulated, on seed 1 unless several figures are given. *Crowded* is 150 servers and 200 small rooms
on 200 kbit/s, with 12,000 events a side in the first three rows and 8,000 later (`crowded-radio.json`). *Narrowband* is 12 servers on 32 kbit/s,
where P4's bound is 107 s (`narrowband-12.json`).

| Change | Crowded | Narrowband |
|---|---|---|
| None | No heal in 200 s; 3,262 handshakes | No heal in 400 s; 55 KB of packs sent |
| Part of a frame is a response; the timeout follows lateness | No heal; 2,107 handshakes | No heal; 1.2 MB of packs, mostly duplicates |
| `Backlog` reports; turns for absent members; rarer far heartbeats | No heal, but the small rooms heal in 38 and 73 s | No heal |
| Slower probes of members that others reach; dial timeouts follow congestion | Not run | No heal; 3.0 MB of packs |
| Announcements, lazy links and grafts yield to congestion | **46 s**; 211 handshakes | **85 s** |
| Reports outlast a retransmission; a server's own stall counts | Not run | 74 to 77 s on four seeds |
| Limits on what an attacker can delay (below) | 46 s | 93 and 94 s |

No step healed either case by itself. The last to be fixed was the largest load: optional traffic. On 32 kbit/s, announcements and their
acknowledgements alone took, by a count of frames, over half of the link. The crowded case moves 1.0 times the permitted bytes, and most of them reconnect the small
rooms, so it takes longer than 1.5 copies of its small gap + 10 s. On 16 kbit/s the twelve servers take 154 and 205 s, against a bound of 129.

`busy-relays.json` pauses half of 20 servers at a time for 1.7 s, on a 4 Mbit/s link with a short round trip:

| Change | Copies over the link, by seed |
|---|---|
| None | 12.1, 12.0 |
| `Backlog` reports, and credit for a pause after fast bytes | 1.07, 3.0 |
| Last-resort links make no early trials | 2.3, 1.4, 3.0 |
| Own stalls defer grafts and timeouts; rooms' rates count together | 1.1 to 1.4 |
| Progress credit of 1 MiB after a useful pack | 1.3 to 1.7 without the next row |
| Lazy links to another site wait 3 s for a reported backlog | 1.04 to 1.05 |

On real servers, 150 on 32 cores then healed in 17.5 and 16.8 s with 0.8 of the permitted bytes. That commit also had
[stored packs](stored-packs.md), so the two gains are not separated. The 26 to 40 s above were from an older commit: in alternating runs, the commit before all this work took 20.3 to
20.5 s, and the last one 15.1 to 19.8 s.

In a simulated federation of 80 servers in 8 sites, keeping working lazy links after a heal and announcing less often took the handshakes across
the cut from 1,004 to 331, and the bytes from 2.2 to 1.35 times those permitted.

In the hour's backlog on 400 servers, two relays took 72 and 77 s where the median took 27, and received twice the bytes. Their children had grafted
around them, so every tree neighbor held all that they lacked, and each stream that was dropped for duplicates reopened within seconds. Such a
stream now stays closed while another brings a large gap. For a simulated relay behind 3 Mbit/s, 2.03 and 1.53 copies became 1.73 and 1.25. Behind
400 kbit/s with a short round trip it still receives 2.7 to 5 copies, because a duplicate shows only when a whole pack has arrived.

## Every hint is also an attack

Each of these was found by the simulator or the audit within an hour of the change that caused it.

| Fault | Effect | Fix |
|---|---|---|
| A paused process looked like a slow link | 25 s a hop after a pause | Samples across an own stall are dropped; at most 3 s over a short round trip |
| One response delayed by a short cut meant congestion for 100 s | Audits and announcements missed P4 | Congestion needs repeated late responses |
| One peer could be late on purpose | No audits | The second highest value counts, and only during a heal |
| A flood of forks looked like a fast transfer | Live delivery 10.7 s instead of 2.3 s | Packs from a near relay count only with a backlog behind them |
| Replayed packs and repeated directory requests filled a 4 Mbit/s link | Heals of 27 to 69 s | No credit after duplicates; responses cost 40 times more over a long round trip. Now 4, 4, 9 and 52 s |

## Wrong guesses and failures

- **Smaller heads.** I expected the 10 KB subscriptions to be the cause. They were a symptom: the two that are needed take under a second.
- **Duplicates on 256 kbit/s came from trials.** In one run of three they did exceed 1.5 copies. But the simulated TCP had let its window grow to 700 KB,
  so a sender ran 26 s ahead of the link. With two bandwidth-delay products at most, six seeds gave 1.10 to 1.30.
- **Waiting 5 s before the first trial** changed nothing. The relay was silent because its 570 KB pack had used up a credit of 256 KiB.
- **Restarting BBR's start-up** (commit "Restart BBR's start-up when it ends below the link's rate"). In one real satellite heal of 24.6 s, one direction left start-up
  at a quarter of the link's rate, after a random loss and while its acknowledgements queued behind the other direction. Linux shows that exit in
  `snd_ssthresh`, and selecting another algorithm and BBR again repeats the start-up. In 40 two-way transfers of 8.5 MB each over 10 Mbit/s, 600 ms and 0.1% loss, the median
  was 13.5 s without it and 13.7 s with it, and the worst 17.1 and 17.3 s. It acted in 4. The bad exit is too rare for that to show a gain, so it is out.
  That experiment is also the floor for plain TCP on this link: 13.5 s after the connection opens, where the bytes alone take 7.

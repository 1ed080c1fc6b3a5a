# A trickling top server delays a heal on a thin link (open)

`TrickleOverSlowLinkTest` has a gap of 25 s each way on 0.5 Mbit/s. The heal takes 40 to 51 s if the trickling server has another rank, and over 60 s if it is the top server of its site: 6 of 18 runs, before and after
the [changes to trials](searches-and-trials-fill-thin-link.md).

**Cause.** The top server takes its own copy from an honest source, which cannot know that it trickles. Its site needs a second copy. Two copies are 50 s of the link, and the simulated TCP delivered about 80% of its rate
with traffic both ways. Also, the trial that goes around the trickle starts after 24 s, because the queue of the other direction delays its pings.

**Not built.** An earlier trial would not remove the second copy. That needs the source to stop serving the top server, on an accusation that one hostile server could make against any other.

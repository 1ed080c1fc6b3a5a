# Attachments

**Problem.** Staff could not send a photo. Copying each file to every member, as events are, would fill the links that heals need.

All timings are from a shared 32-core AMD EPYC virtual machine at a load average of 40 to 96.

## Design

These alternatives were rejected by argument, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What the ID covers | A salted manifest with a hash for each 256 KiB | One hash of the file: a bad source shows only at the end, and the ID confirms a guessed file |
| Where files are | Plain files that end with their manifest | The database: the daily purge would rewrite them all |
| Finding citations | A scan for `mxc:` while appending, which plain messages skip | A background index: a request after a heal would wait for every room |
| Rights | A citation must be verified | Any citation: whoever learned an ID could cite it in a room of their own |
| One copy for a site | Requests climb the room's ranking, where each server already knows a near parent | A hash of the file's ID: without site labels, servers disagree about who is near |

## Yielding to messages

A pause during the server's own heal does not protect other servers on the link, so the receiver also limits its window by delay.
The workload was 20 MB over 10 Mbit/s, 600 ms and 0.1% loss, whose floor is 16 s.

| Signal | Result |
|---|---|
| The round trip of one reply in each round | Passed in the simulator, on links without loss. On real sockets it had not finished after 35 s |
| The least round trip of a round's replies | The same. The guess that loss was the only cause was wrong: a trace showed delays of 200 ms at a window of 37 kB, 5% of what the link holds. After 29 s the window was 414 kB |
| The kernel's round trip on the receiver's socket (**chosen**) | 27 s. It stayed at 605 ms while the window doubled, so the earlier delays were in the sender's socket |

The last signal let the window reach 2 MiB, with requests waiting 3 s at the sender. The window now also shrinks when a reply takes three round trips. That was not measured by itself.

## Faults that measurements found

- With the origin offline and 40 simulated servers a site, the file crossed 9 times: the top server's search looked like a stall, and others bypassed it. Each tried
  source now counts as progress. The file crosses once, but arrives after 161 s instead of 64 s.
- A PNG file of 1.9 million empty chunks added 48 MiB of resident memory before the timeout. Reads are now limited in proportion to the bytes.

## Results

`interop/benchmark_media.py` of commit d435927 used two sites of three servers, the link above and 100,000 events a side.

| Heal | Seconds, alternating runs | MB over the link |
|---|---|---|
| Without requested files | 6.56, 7.66, 7.27 | 7.31, 7.33, 7.23 |
| With 500 MB requested by each server of one site | 6.76, 6.90, 7.78 | 7.36, 7.35, 7.24 |

The means are 7.16 and 7.15 s, but runs vary by more than 5%. `scenario run --pending-attachments 500` now adds such files to any scenario.

`python3 interop/benchmark_media.py` has three servers of a site read one file, beside 20 messages a second. One run each.

| Link and file | Seconds | IP bytes both ways, messages included | Delivery p99 before; during, ms |
|---|---|---|---|
| 10 Mbit/s, 20 MB, before the last change of the window | 27.2 | 1.08 copies | 350; 478 |
| The same after it, at about twice the host's load | 31.7 | 1.08 | 567; 1,320 |
| 256 kbit/s, 512 kB (`--mbit-s 0.256 --no-site-labels`) | 21.2 | 1.46 | 562; 1,076 |

These are HTTP requests to two servers of `weft cluster up`, three runs each:

| File | Durable upload, ms | Download, ms | First download on the other server, ms |
|---|---|---|---|
| 200 kB | 14–132 | 8–23 | 51–129 |
| 50 MB | 360–824 | 179–378 | 780–1,786 |

32 concurrent uploads and downloads of 25 MB took 6.5 s. That server peaked at 149 MiB, and another user's slowest send took 41 ms.

| Thumbnail of 800 × 600 from | ms |
|---|---|
| JPEG of 2; 12 million pixels | 33; 73 |
| PNG of 48 million pixels | 1,353 |
| Progressive JPEG of 5 million pixels, which takes 25 MiB more memory | 337 |
| PNG of 20,000 × 20,000 pixels (refused) | 4 |
| JPEG with 100,000 scans (refused by the timeout) | 5,134 |

## Files of a server that has left

Such a server learns of no later join, so it refused later members: on real servers the download still failed after 20 s.

| Option | Assessment |
|---|---|
| Serve whoever names the citing event | An ID would become a right |
| Copy all files to a member before leaving | Not on demand, and a ban gives no time |
| Fetch through a server that was a member at the removal (**chosen**) | No new message and no new right. The same download of 900 kB takes 0.2 s |

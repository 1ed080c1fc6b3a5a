# A text model across a gap's packs

On a radio link the texts are three quarters of a gap, and the link is full, so only fewer bytes help. bzip2 codes each pack alone.

## Options

No maintained Java library has a PPM encoder ([slow-links.md](slow-links.md)), so `TextModel` is new: order 5, update exclusion, inherited weights, and learned escape probabilities.
Sizes are fractions of the text. "Prose" is 0.9 MB of this project's documents, and the others are 8.3 MB of the lab's text. The rows for single packs use the first 0.9 MB.

| Coder | English | Multilingual | Prose | Base64 |
|---|---|---|---|---|
| bzip2, each 300 kB | 0.332 | 0.301 | 0.266 | 0.758 |
| bzip2, each 20 kB | 0.402 | 0.391 | 0.361 | 0.764 |
| The model, new for each 300 kB | 0.310 | 0.296 | 0.247 | 0.765 |
| The model, new for each 20 kB | 0.379 | 0.394 | 0.328 | 0.778 |
| **One model of 8 MiB** | 0.276 | 0.268 | 0.230 | 0.766 |
| One of 16 MiB | 0.263 | 0.254 | 0.230 | 0.772 |
| Order 4 in 8 MiB, before the tuning | 0.292 | 0.266 | 0.241 | 0.778 |

- A model for each pack would have needed no state, but gains only 2 to 7%. Most of the gain is context across packs.
- One table of escape estimates learned too slowly: 0.397 at 20 kB. Starting each fine class from a coarse one, with the tuned weights, gave 0.379.
- The weights hardly matter: no setting moved English by 1% in one model.
- A byte takes 250 to 360 ns at each end on a busy machine, about 30 µs a message. C2 was no faster than C1, probably because cache misses dominate.
- Encrypted text would grow and take twice as long, so it keeps bzip2.

## The protocol

The receiver bears the memory, so it offers the model, in a field of `Credit` that earlier releases skip. It decodes in slices of the peer's fair share, so a costly pack delays only its sender.

The first form modeled every pack, and `DensePackTest` showed that transfers over short contacts no longer resumed within a pack. A pack that takes over 2 s now stays dense.

## Gain by itself

Two real servers, 120,000 new messages a side, 2 Mbit/s, 100 ms and 0.5% loss. The runs alternated on 32 cores at a load average of 51 to 76.

| | Heal, s | Bytes both ways, MB | Peak resident memory, MiB |
|---|---|---|---|
| bzip2 | 16.3, 16.5, 16.7 | 7.6, 7.6, 7.5 | 227 to 234 |
| The model | 16.1, 14.2, 14.7 | 6.3, 6.5, 6.6 | 241 to 244 |

The first run saved bytes but no time. A source encodes a pack only after it has written the one before, so the link probably idles when the encoder lacks CPU.

## A test that assumed bzip2

`SimulatedRunTest` compared the floor with the packs' bytes through a fixed ratio, which denser packs left. It now compares the floor with one copy, within 3%.

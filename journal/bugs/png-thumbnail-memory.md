# One thumbnail allocated 250 MiB

Found by independent testing of the clients, with a palette PNG file that has an `sPLT` chunk of 24 MiB.

**Cause.** ImageIO parses all chunks of a palette image although it is told to ignore metadata, and allocates five arrays for `sPLT` before it reads an entry. The mutation test changes one byte of a small file, so it never made a large chunk.

**Fix.** `PngChunks` and `FileRangeInput` show the decoder only `IHDR`, `PLTE`, `tRNS`, the pixels and `IEND`. The file's length is checked before any decoding. JPEG files are in [color-profile-exhausts-memory.md](color-profile-exhausts-memory.md). The GIF reader skips its metadata already.

**Tests.** `ThumbnailRendererTest.metadataOfAPaletteImageTakesNoMemory` counts allocated bytes.

**Cost.** One more pass over the chunk headers.

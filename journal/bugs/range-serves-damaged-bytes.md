# A range request served damaged bytes

- **Found by** independent testing of the clients.
- **How it showed.** A range that began inside a damaged block got 206.
- **Cause.** A block was verified only when its first byte was read. Thumbnails verified nothing.
- **Fix.** `MediaDownload` verifies every block that a response touches. A file is verified before it is rendered.
- **Test.** `MediaTest.rangeAndThumbnailOfADamagedBlockAreNotServed`.
- **Cost.** One more hash of 256 KiB for a range, and one of the file for a new thumbnail.

# A JPEG file with padding between segments gets no thumbnail (open)

A file with two zero bytes after its first segment is refused as "not a valid jpeg image", although ImageIO decodes it.

**Cause.** `JpegHeader` skips only `0xFF` between segments. No fix was tried. One must find the same segments as the decoder, because the memory limits depend on them.

**Test.** `ThumbnailRendererTest.paddingBetweenJpegSegmentsIsSkipped`, expected to fail.

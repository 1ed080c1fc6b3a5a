# A JPEG file with padding between segments got no thumbnail

Found while the fixes of the thumbnail limits were reread. A file with two zero bytes after its first segment was refused as "not a valid jpeg image", although ImageIO decodes it.

**Cause.** `JpegHeader` skipped only `0xFF` between segments.

**Fix.** It skips any bytes up to the next marker, and hides them from the decoder. So both find the same segments, on which the memory limits depend.

**Test.** `ThumbnailRendererTest.paddingBetweenJpegSegmentsIsSkipped`. **Cost.** A file with over 255 paddings and profile parts gets no thumbnail.

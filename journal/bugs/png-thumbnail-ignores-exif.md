# A PNG thumbnail ignored the Exif orientation

Found by independent testing of the clients. Only JPEG files were searched for it. `PngChunks` now reads the first `eXIf` chunk, up to 64 KiB, with the same parser.

**Test.** `ThumbnailRendererTest.exifOrientationOfAPngFileIsApplied`. **Cost.** None. A thumbnail that is already cached keeps its orientation.

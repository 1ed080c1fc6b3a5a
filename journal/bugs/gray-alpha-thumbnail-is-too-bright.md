# Gray and CMYK thumbnails are too bright

Found by independent testing of earlier suspicions. Level 64 in a PNG file of gray with alpha became 137.

**Cause.** Java 2D takes these samples, and those of CMYK without a profile, for linear light. **Fix.** The renderer copies them to sRGB itself before scaling.

**Tests.** `ThumbnailRendererTest.grayWithAlphaKeepsItsLevel`, `cmykKeepsItsColor`. **Cost.** One more copy of the subsampled image for these files.

# A JPEG color profile took 160 MiB

Found by the tester of the overload fixes, with a profile of 3.8 MB whose ten tags name one table.

**Cause.** The first fix limited the profile's size, but the color engine expands a table once for each tag.

**Fix.** A profile over 4 KiB is hidden from the decoder. The RGB profiles of cameras and phones are smaller. No file is refused for its profile.

**Test.** `ThumbnailRendererTest.onlyASmallColorProfileReachesTheDecoder`.

**Cost.** The thumbnail of an image with a larger profile has uncorrected colors.

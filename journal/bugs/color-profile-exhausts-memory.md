# A JPEG color profile took up to 470 MiB

Found by independent testing of the overload fixes, with a profile of 3.8 MB whose ten tags name one table. Independent testing of the next fix did the same with 1,282 bytes, which declare a table and omit it.

**Cause.** The color engine allocates each declared table. Limits of 4 MiB and then of 4 KiB on the profile's size both failed.

**Fix.** The decoder sees no profile, as for PNG files. No file is refused for its profile.

**Test.** `ThumbnailRendererTest.noColorProfileReachesTheDecoder`.

**Cost.** The thumbnail of a wide-gamut photo is slightly less saturated than the photo.

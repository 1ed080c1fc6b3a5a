# A photo that the browser cannot decode keeps its location

Found by independent testing of the web client. A HEIC photo was sent as the original, with its GPS data.

The page removes metadata by drawing the photo again, and sent what it could not decode as a plain file. It now refuses such a photo and says why. It recognizes a photo by its extension too,
because a browser may give HEIC no type, and it includes TIFF, JPEG XL and raw camera files.

Test: "a photo that the browser cannot decode is refused, …" in `web/test/client/attachments.js`. Cost: such a photo needs a conversion or a ZIP file.

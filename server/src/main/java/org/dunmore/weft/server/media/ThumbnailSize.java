package org.dunmore.weft.server.media;

import java.util.Arrays;

/** The thumbnails that a file can have, smallest first for each method. A fixed set bounds the work for one file. */
enum ThumbnailSize {
    CROP_32(32, 32, true),
    CROP_96(96, 96, true),
    CROP_320(320, 320, true),
    SCALE_96(96, 96, false),
    SCALE_320(320, 240, false),
    SCALE_640(640, 480, false),
    SCALE_800(800, 600, false);

    final int width;
    final int height;
    final boolean crops;

    ThumbnailSize(int width, int height, boolean crops) {
        this.width = width;
        this.height = height;
        this.crops = crops;
    }

    /** Returns the smallest size that covers the request, or else the largest. */
    static ThumbnailSize selectSize(int width, int height, boolean crops) {
        return Arrays.stream(values())
                .filter(size -> (crops || !size.crops) && size.width >= width && size.height >= height)
                .findFirst()
                .orElse(SCALE_800);
    }
}

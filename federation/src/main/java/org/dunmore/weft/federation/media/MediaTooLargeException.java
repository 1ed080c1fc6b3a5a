package org.dunmore.weft.federation.media;

/** A file of another server exceeds {@link MediaFiles#getMaxFetchedBytes}. */
public final class MediaTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MediaTooLargeException(int length, long maxLength) {
        super("the file has " + length + " bytes, and this server fetches at most " + maxLength
                + " (media.max_file_mib, media.cache_mib)");
    }
}

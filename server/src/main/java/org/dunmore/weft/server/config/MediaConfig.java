package org.dunmore.weft.server.config;

import org.dunmore.weft.federation.media.MediaManifest;

/**
 * The {@code [media]} table, in bytes.
 *
 * @param uploadQuotaBytes the limit on the uploads of all users together
 * @param cacheBytes the limit on files of other servers and thumbnails
 */
public record MediaConfig(long maxFileBytes, long userQuotaBytes, long uploadQuotaBytes, long cacheBytes) {
    private static final int MAX_QUOTA_MIB = 1 << 20;

    static MediaConfig read(TomlTable table) {
        return new MediaConfig(
                table.getMebibytes("max_file_mib", 50, MediaManifest.MAX_LENGTH >> 20),
                table.getMebibytes("user_quota_mib", 1024, MAX_QUOTA_MIB),
                table.getMebibytes("upload_quota_mib", 16_384, MAX_QUOTA_MIB),
                table.getMebibytes("cache_mib", 2048, MAX_QUOTA_MIB));
    }
}

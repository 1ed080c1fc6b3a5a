package org.dunmore.weft.federation.archive;

import java.util.List;

/**
 * Where this server's old history goes, and whose it stores.
 *
 * @param archiveNames the servers that must all confirm a chunk before it is evicted
 * @param clientNames the servers that may store chunks here
 * @param quotaBytes the limit on the chunks of each of those
 */
public record ArchiveSettings(List<String> archiveNames, List<String> clientNames, long quotaBytes) {
    public static final ArchiveSettings NONE = new ArchiveSettings(List.of(), List.of(), 0);

    /** Returns whether an evicted content would be on two disks. A member's copy does not count, because the member can leave. */
    public boolean permitsEviction() {
        return archiveNames.size() >= 2;
    }
}

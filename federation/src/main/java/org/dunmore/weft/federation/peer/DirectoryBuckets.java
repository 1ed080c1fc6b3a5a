package org.dunmore.weft.federation.peer;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;

/** A digest for each bucket of the directory's record hashes, with which a summary lists only the buckets that differ. */
final class DirectoryBuckets {
    private final int[] digests = new int[DirectoryDigest.BUCKET_COUNT];

    /** Adds {@code recordHash}, or removes it if it was added before. */
    void toggleHash(long recordHash) {
        digests[getBucketIndex(recordHash)] ^= (int) (recordHash >>> Integer.SIZE);
    }

    List<Integer> listDigests() {
        return Arrays.stream(digests).boxed().toList();
    }

    /** Returns the mask of the buckets that differ from {@code peerDigests}, or of all buckets if those show no difference. */
    long findDifferences(List<Integer> peerDigests) {
        long bucketMask = 0;
        for (int index = 0; index < peerDigests.size(); index++) {
            bucketMask |= digests[index] == peerDigests.get(index) ? 0 : 1L << index;
        }
        return bucketMask == 0 ? DirectorySummary.ALL_BUCKETS : bucketMask;
    }

    static boolean containsHash(long bucketMask, long recordHash) {
        return (bucketMask & 1L << getBucketIndex(recordHash)) != 0;
    }

    private static int getBucketIndex(long recordHash) {
        return Math.floorMod(recordHash, DirectoryDigest.BUCKET_COUNT);
    }
}

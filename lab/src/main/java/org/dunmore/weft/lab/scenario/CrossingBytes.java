package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.util.Map;
import org.dunmore.weft.lab.cluster.Cluster;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that this host's servers receive across healed cuts and over links, from one await to the next. */
final class CrossingBytes {
    /**
     * The counts of one await.
     *
     * @param cutBytes across the last cut since its heal; 0 without a heal
     * @param contactBytes the same, with the earlier heals since the previous await
     * @param linkBytes by direction, since servers first reconnected; empty if none did
     */
    record Counts(long cutBytes, long contactBytes, Map<Integer, Long> linkBytes) {}

    private final Cluster cluster;

    /** Whether a heal since the previous await is still in force. */
    private boolean isInContact;

    private long earlierContactBytes;
    private @Nullable Map<Integer, Long> initialLinkBytes;

    CrossingBytes(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Starts the counts of the links, unless they have started since the previous await. */
    void startLinkCounts() throws IOException {
        if (initialLinkBytes == null) {
            initialLinkBytes = cluster.getNetwork().readFlowBytes();
        }
    }

    /** Must precede a heal with {@code inContact} true, and a cut or block with false. */
    void setContact(boolean inContact) throws IOException {
        saveCutBytes();
        isInContact = inContact;
    }

    /** Must precede any other change of the firewall rules, which zeroes their counter. */
    void saveCutBytes() throws IOException {
        earlierContactBytes += readCutBytes();
    }

    Counts takeCounts() throws IOException {
        long cutBytes = readCutBytes();
        Counts counts = new Counts(
                cutBytes,
                earlierContactBytes + cutBytes,
                initialLinkBytes == null
                        ? Map.of()
                        : ByteCounts.subtractCounts(cluster.getNetwork().readFlowBytes(), initialLinkBytes));
        isInContact = false;
        earlierContactBytes = 0;
        initialLinkBytes = null;
        return counts;
    }

    private long readCutBytes() throws IOException {
        return isInContact ? cluster.readCutBytes() : 0;
    }
}

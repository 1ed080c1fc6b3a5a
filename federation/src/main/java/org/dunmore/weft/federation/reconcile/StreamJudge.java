package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.federation.catchup.DuplicateMeter;
import org.dunmore.weft.federation.catchup.RateComparison;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Compares what one inbound stream delivers with what the room stores from other sources. */
final class StreamJudge {
    // The share of duplicates at which a stream loses. If two streams take turns to be first, the one outside the tree
    // does.
    private static final double MAX_FETCH_DUPLICATE_SHARE = 1 / 3.0;
    private static final double MAX_TREE_DUPLICATE_SHARE = 2 / 3.0;
    private static final int REPLAY_SAMPLE_COUNT = 8;
    private static final int MAX_SAMPLED_POSITIONS = 256;

    /** Whether the stream's last pack of several chunks arrived before its events came from another source. */
    enum Standing {
        UNKNOWN,
        AHEAD,
        BEHIND
    }

    private final LocalRoom local;
    private final LinkState link;

    /** The length of the log when the subscription's heads were taken. */
    private final int openedLength;

    private final DuplicateMeter duplicates;
    private final RateComparison rates = new RateComparison();
    private final IntSet sampledPositions = new IntOpenHashSet(0);
    private Standing standing = Standing.UNKNOWN;
    private boolean headsComplete;

    StreamJudge(LocalRoom local, LinkState link) {
        this.local = local;
        this.link = link;
        openedLength = local.room().getLength();
        duplicates =
                new DuplicateMeter(openedLength, local.getNow() + link.getPeer().getRoundTripMillis());
    }

    /** Sets whether the heads exclude all stored events of unforked origins. Locators and truncated lists exclude less. */
    void setHeadsComplete(boolean complete) {
        headsComplete = complete;
    }

    Standing getStanding() {
        return standing;
    }

    /** Records a chunk, and returns whether the stream has lost to sources that deliver {@code rivalRate} bytes a second. */
    boolean judgeChunk(int byteCount, long rivalRate) {
        return rates.recordChunk(
                byteCount, standing == Standing.AHEAD ? 0 : rivalRate, getWindowMillis(), local.getNow());
    }

    /**
     * Records a stored pack, and returns whether the stream has lost by its duplicates.
     *
     * @param importIsBusy whether new packs wait for the CPU, so that no further stream can shorten the gap
     */
    boolean judgePack(int eventCount, int byteCount, PackImport packImport, boolean caughtUp, boolean importIsBusy) {
        int duplicateCount = eventCount - packImport.getNewCount();
        boolean useful = isUseful(eventCount, packImport);
        if (byteCount > PackChunk.MAX_BYTES) {
            standing = useful ? Standing.AHEAD : Standing.BEHIND;
        }
        // Before CAUGHT_UP, duplicates that the heads did not show, as of old forks, would come again after a restart.
        boolean avoidable = caughtUp || hasDuplicateStoredSinceOpening(packImport);
        // A tree edge is not closed for live duplicates: the faster source may be hostile, and stop at any time.
        boolean counted = avoidable && (byteCount >= PackSizes.MIN_GAP_PACK_BYTES || !link.isTreeEdge());
        duplicates.recordPack(byteCount, eventCount, counted ? duplicateCount : 0);
        return duplicates.hasLost(
                link.isTreeEdge() ? MAX_TREE_DUPLICATE_SHARE : MAX_FETCH_DUPLICATE_SHARE,
                importIsBusy && !useful ? 0 : getWindowMillis(),
                local.room().getLength(),
                local.getNow());
    }

    static boolean isUseful(int eventCount, PackImport packImport) {
        return 2 * packImport.getNewCount() >= eventCount;
    }

    /** Returns whether a pack repeats a duplicate of this stream, or has events that the heads excluded. */
    boolean checkReplay(PackImport packImport) {
        IntList positions = packImport.getDuplicatePositions();
        if (positions.isEmpty()) {
            return false;
        }
        boolean repeated = positions.intStream().anyMatch(sampledPositions::contains);
        Set<Origin> excludedOrigins = new HashSet<>();
        for (int index = 0; index < REPLAY_SAMPLE_COUNT; index++) {
            int position = positions.getInt(index * positions.size() / REPLAY_SAMPLE_COUNT);
            if (position < openedLength) {
                if (sampledPositions.size() < MAX_SAMPLED_POSITIONS) {
                    sampledPositions.add(position);
                }
                excludedOrigins.add(local.room().getOrigin(local.room().getEvent(position)));
            }
        }
        excludedOrigins.removeIf(origin -> origin.getBranches().size() > 1);
        // A fork that only the peer knows explains one origin.
        return repeated || (headsComplete && excludedOrigins.size() > 1);
    }

    private boolean hasDuplicateStoredSinceOpening(PackImport packImport) {
        return packImport.getDuplicatePositions().intStream().anyMatch(position -> position >= openedLength);
    }

    private long getWindowMillis() {
        Peer peer = link.getPeer();
        return peer.isShared() ? UpdateTimer.BUSY_INTERVAL_MILLIS + 2L * peer.getMinRoundTripMillis() : 0;
    }
}

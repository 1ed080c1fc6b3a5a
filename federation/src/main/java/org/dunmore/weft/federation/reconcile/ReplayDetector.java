package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;

/** Detects a stream that sends events again, or events that its subscription has excluded. */
final class ReplayDetector {
    private static final int SAMPLE_COUNT = 8;
    private static final int MAX_SAMPLED_POSITIONS = 256;

    private final Room room;

    /** The length of the log when the subscription's heads were taken. */
    private final int openedLength;

    private final IntSet sampledPositions = new IntOpenHashSet(0);
    private boolean headsComplete;

    ReplayDetector(Room room) {
        this.room = room;
        openedLength = room.getLength();
    }

    /** Sets whether the heads exclude all stored events of unforked origins. Locators and truncated lists exclude less. */
    void setHeadsComplete(boolean complete) {
        headsComplete = complete;
    }

    /** Returns whether a pack repeats a duplicate of this stream, or has events that the heads excluded. */
    boolean checkReplay(PackImport packImport) {
        IntList positions = packImport.getDuplicatePositions();
        if (positions.isEmpty()) {
            return false;
        }
        boolean repeated = positions.intStream().anyMatch(sampledPositions::contains);
        Set<Origin> excludedOrigins = new HashSet<>();
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            int position = positions.getInt(index * positions.size() / SAMPLE_COUNT);
            if (position < openedLength) {
                if (sampledPositions.size() < MAX_SAMPLED_POSITIONS) {
                    sampledPositions.add(position);
                }
                excludedOrigins.add(room.getOrigin(room.getEvent(position)));
            }
        }
        excludedOrigins.removeIf(origin -> origin.getBranches().size() > 1);
        // A fork that only the peer knows explains one origin.
        return repeated || (headsComplete && excludedOrigins.size() > 1);
    }

    /** Returns whether another source has delivered events of a pack since the subscription. */
    boolean hasOvertakenEvents(PackImport packImport) {
        return packImport.getDuplicatePositions().intStream().anyMatch(position -> position >= openedLength);
    }
}

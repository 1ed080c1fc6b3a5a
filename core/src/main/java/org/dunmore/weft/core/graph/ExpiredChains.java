package org.dunmore.weft.core.graph;

import java.util.List;
import org.dunmore.weft.core.graph.SalvagedExpiry.ChainEnd;

/** The events of a room that a {@link SalvagedExpiry} names, including those that arrive later. */
public final class ExpiredChains {
    private final Room room;
    private final SalvagedExpiry expiry;

    /** Has the destroyed events that lie beyond the last readable expired event of their origin. */
    private EventSet lastExpiredPast;

    private List<StoredEvent> forks = List.of();
    private int scannedLength;
    private int endPosition;

    public ExpiredChains(Room room, SalvagedExpiry expiry) {
        this.room = room;
        this.expiry = expiry;
        lastExpiredPast = new EventSet(room);
        scannedLength = room.getLength();
        findForks();
        addLastExpiredPast(room.findPosition(expiry.lastExpiredId()));
        for (Origin origin : room.getChains().getOrigins()) {
            ChainEnd end = expiry.chainEnds().get(origin.getCertificate().key());
            for (Branch branch : origin.getBranches()) {
                if (end != null && branch.getFirstSequence() <= end.sequence()) {
                    int samplePosition = room.getChains().findSamplePosition(branch, end.sequence());
                    endPosition = Math.max(
                            endPosition,
                            Math.min(branch.getHeadPosition() + 1, samplePosition + Chains.BULK_SAMPLE_WINDOW));
                }
            }
        }
    }

    public SalvagedExpiry getExpiry() {
        return expiry;
    }

    /** Returns a position from which on this set has no event. */
    public int getEndPosition() {
        for (; scannedLength < room.getLength(); scannedLength++) {
            StoredEvent event = room.getEvent(scannedLength);
            if (event.getId().equals(expiry.lastExpiredId())) {
                addLastExpiredPast(scannedLength);
            } else if (expiry.forkIds().contains(event.getId())) {
                findForks();
            } else if (isWithinChainEnd(event)) {
                endPosition = scannedLength + 1;
            }
        }
        return endPosition;
    }

    public boolean containsEvent(StoredEvent event) {
        return event.getPosition() < getEndPosition() && (lastExpiredPast.contains(event) || isWithinChainEnd(event));
    }

    private boolean isWithinChainEnd(StoredEvent event) {
        ChainEnd end =
                expiry.chainEnds().get(room.getOrigin(event).getCertificate().key());
        return end != null
                && event.getSequence() <= end.sequence()
                && event.getTimestamp() <= end.timestamp()
                && forks.stream()
                        .noneMatch(fork -> fork.getBranchIndex() == event.getBranchIndex()
                                && fork.getSequence() <= event.getSequence());
    }

    private void addLastExpiredPast(int position) {
        if (position >= 0) {
            lastExpiredPast = EventSet.computeCausalPast(room, position);
            endPosition = Math.max(endPosition, position + 1);
        }
    }

    private void findForks() {
        forks = expiry.forkIds().stream()
                .map(room::findPosition)
                .filter(position -> position >= 0)
                .map(room::getEvent)
                .toList();
    }
}

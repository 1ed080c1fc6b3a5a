package org.dunmore.weft.federation.reconcile;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.ChainLength;

/**
 * The events that a peer holds, as far as this server can tell.
 *
 * <p>A head beyond this server's only branch of an origin is assumed to extend that branch. If a fork makes that wrong,
 * either side notices, and the peer subscribes again with exact heads.
 */
final class PeerHoldings {
    private static final int LOOKUP_COST = 100;
    private static final int ROWS_PER_COST = 4;

    private final Room room;
    private final EventSet events;
    private final Set<ServerKey> exactOrigins = new HashSet<>();

    /** The heads without a locator that this server lacked at the subscription. */
    private final Map<ServerKey, Head> assumedHeads = new HashMap<>();

    private int checkedOriginCount;
    private int checkedBranchCount;
    private int lastHeadPosition = -1;
    private boolean diverged;
    private long cost;

    PeerHoldings(Room room, List<Head> heads) {
        this.room = room;
        events = new EventSet(room);
        checkedOriginCount = room.getChains().getOrigins().size();
        checkedBranchCount = room.getChains().getBranchCount();
        heads.forEach(this::addHead);
        events.addCitedBranches();
        if (room.getChains().getOrigins().stream().anyMatch(HeadsBuilder::omitsBranches)) {
            cost += events.addAncestors(lastHeadPosition + 1) / ROWS_PER_COST;
        }
        cost += 5L * heads.size() + room.getChains().getBranchCount();
    }

    /** Returns whether a head lies on a branch that this server lacks, with no locator to find the fork. A later fork can reveal that. */
    boolean hasDiverged() {
        for (; checkedBranchCount < room.getChains().getBranchCount(); checkedBranchCount++) {
            Origin origin = room.getChains().getBranch(checkedBranchCount).getOrigin();
            Head head = origin.getBranches().size() > 1
                    ? assumedHeads.remove(origin.getCertificate().key())
                    : null;
            if (head != null) {
                addHead(head);
            }
        }
        return diverged;
    }

    long getCost() {
        return cost;
    }

    /** Returns the set, brought up to date with the origins that the room has gained. */
    EventSet getEvents() {
        List<Origin> origins = room.getChains().getOrigins();
        for (; checkedOriginCount < origins.size(); checkedOriginCount++) {
            Origin origin = origins.get(checkedOriginCount);
            Head head = assumedHeads.get(origin.getCertificate().key());
            if (head != null && origin.getBranches().size() == 1) {
                events.addPrefix(origin.getLatestBranch().getIndex(), head.sequence());
            }
        }
        return events;
    }

    /** Adds what the peer has received from other sources, on the same assumption as for a head that is not exact. */
    void addChainLengths(List<ChainLength> chainLengths) {
        Map<Integer, Integer> lengths =
                chainLengths.stream().collect(Collectors.toMap(ChainLength::keyPrefix, ChainLength::length, Math::min));
        for (Origin origin : listUnforkedOrigins()) {
            events.addPrefix(
                    origin.getLatestBranch().getIndex(), lengths.getOrDefault(ChainVector.getKeyPrefix(origin), 0));
        }
    }

    /** Returns a copy of the set in which no unforked chain is longer than in {@code limit}. */
    EventSet copyEventsWithin(ChainVector limit) {
        EventSet copy = getEvents().createCopy();
        for (Origin origin : listUnforkedOrigins()) {
            copy.truncateBranch(origin.getLatestBranch().getIndex(), limit.getLength(origin));
        }
        return copy;
    }

    /** Returns the origins whose events a chain length identifies, because neither end knows of a fork. */
    List<Origin> listUnforkedOrigins() {
        return room.getChains().getOrigins().stream()
                .filter(origin -> origin.getBranches().size() == 1
                        && !exactOrigins.contains(origin.getCertificate().key()))
                .toList();
    }

    private void addHead(Head head) {
        if (head.exact()) {
            exactOrigins.add(head.origin());
        }
        Origin origin = room.getChains().findOrigin(head.origin());
        if (origin == null) {
            if (!head.exact()) {
                assumedHeads.put(head.origin(), head);
            }
            return;
        }
        Branch latest = origin.getLatestBranch();
        if (ShortIds.matchesId(head.id(), latest.getHeadId())) {
            events.addPrefix(latest.getIndex(), latest.getHeadSequence());
            lastHeadPosition = Math.max(lastHeadPosition, latest.getHeadPosition());
        } else if (origin.getBranches().size() == 1 && head.sequence() > latest.getHeadSequence()) {
            if (!head.exact()) {
                assumedHeads.put(head.origin(), head);
                events.addPrefix(latest.getIndex(), head.sequence());
                lastHeadPosition = Math.max(lastHeadPosition, latest.getHeadPosition());
            }
        } else {
            int position = room.resolveRecentReference(head.id());
            if (position < 0) {
                cost += LOOKUP_COST;
                position = room.resolveReference(head.id());
            }
            if (position >= 0) {
                events.add(room.getEvent(position));
                lastHeadPosition = Math.max(lastHeadPosition, position);
            } else {
                diverged |= !head.exact();
            }
        }
    }
}

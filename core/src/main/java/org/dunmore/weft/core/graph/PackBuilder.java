package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.PackedBody;
import org.jspecify.annotations.Nullable;

/** Builds one pack from a range of a room's log, leaving out the events that the receiver holds. */
public final class PackBuilder {
    /** The limit on consecutive rows to skip, which bounds the time of one call. */
    private static final int MAX_SKIPPED_ROWS = 2048;

    private static final int TARGET_WEIGHT = Pack.MAX_WEIGHT * 3 / 4;

    /** Each branch has its own signature, so more of them in a pack save nothing, and a relay cannot divide the pack. */
    private static final int TARGET_BRANCH_COUNT = 512;

    /**
     * The limit on the signatures kept at an event that removes a server only together with concurrent events. If more servers
     * are active, they have received it live and can all prove it (journal/removal-signatures.md).
     */
    private static final int MAX_PRECAUTIONARY_SIGNATURES = 16;

    /**
     * A pack and where the next one starts.
     *
     * @param pack null if the range up to {@code endPosition} holds nothing to send
     * @param events the stored form of the pack's entries
     */
    public record Result(@Nullable Pack pack, List<StoredEvent> events, int endPosition) {}

    private final Room room;
    private final List<StoredEvent> events = new ArrayList<>();
    private final List<PackedBody> bodies = new ArrayList<>();
    private final List<int[]> parentPositions = new ArrayList<>();

    /** The origin of each selected event that no other cites, by position. Empty unless an origin has forked. */
    private final Int2ObjectMap<Origin> tipOrigins = new Int2ObjectOpenHashMap<>();

    private PackBuilder(Room room) {
        this.room = room;
    }

    /**
     * Builds a pack of about {@code targetCount} events from {@code startPosition}. It ends at a cut point, at {@code
     * limitPosition} at the latest, which must follow one.
     */
    public static Result buildPack(
            Room room, int startPosition, int limitPosition, int targetCount, Predicate<StoredEvent> excluded) {
        return buildPack(room, startPosition, limitPosition, targetCount, Integer.MAX_VALUE, excluded);
    }

    /** The same, but ends earlier at about {@code targetContentBytes}. */
    public static Result buildPack(
            Room room,
            int startPosition,
            int limitPosition,
            int targetCount,
            int targetContentBytes,
            Predicate<StoredEvent> excluded) {
        PackBuilder builder = new PackBuilder(room);
        int endPosition = builder.selectEvents(startPosition, limitPosition, targetCount, targetContentBytes, excluded);
        return new Result(builder.events.isEmpty() ? null : builder.createPack(), builder.events, endPosition);
    }

    private int selectEvents(
            int startPosition,
            int limitPosition,
            int targetCount,
            int targetContentBytes,
            Predicate<StoredEvent> excluded) {
        int endPosition = startPosition;
        int selectedCount = 0;
        int skippedCount = 0;
        int weight = 0;
        int branchCount = 0;
        int contentBytes = 0;
        boolean forked = room.getChains().getBranchCount()
                > room.getChains().getOrigins().size();
        for (int position = startPosition; position < limitPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (excluded.test(event)) {
                skippedCount++;
            } else {
                events.add(event);
                bodies.add(event.getPackedBody());
                parentPositions.add(event.getParentPositions());
                weight += Pack.Entry.computeWeight(
                        event.getSequence(), parentPositions.getLast().length, bodies.getLast());
                contentBytes += bodies.getLast().getContentLength();
                skippedCount = 0;
                if (forked) {
                    recordTip(event);
                    branchCount +=
                            room.getChains().getBranch(event.getBranchIndex()).getFirstPosition() == position ? 1 : 0;
                }
                if (events.size() > Pack.MAX_EVENTS || weight > Pack.MAX_WEIGHT) {
                    // The rows between two cut points arrived in one pack, so an earlier cut point exists.
                    break;
                }
            }
            if (event.isCutPoint() && (endPosition == startPosition || hasFewForkTips())) {
                endPosition = position + 1;
                selectedCount = events.size();
                boolean full = selectedCount >= targetCount
                        || weight >= TARGET_WEIGHT
                        || branchCount >= TARGET_BRANCH_COUNT
                        || contentBytes >= targetContentBytes
                        || skippedCount >= MAX_SKIPPED_ROWS;
                // A merge event cites the fork tips before it, which the receiver would otherwise charge for.
                if (full
                        && (endPosition == limitPosition
                                || !room.getEvent(endPosition).isMerge())) {
                    break;
                }
            }
        }
        events.subList(selectedCount, events.size()).clear();
        return endPosition;
    }

    private void recordTip(StoredEvent event) {
        for (int parentPosition : parentPositions.getLast()) {
            tipOrigins.remove(parentPosition);
        }
        tipOrigins.put(event.getPosition(), room.getOrigin(event));
    }

    /** Packs that each kept the limit on fork tips can exceed it together, and the receiver would refuse that. */
    private boolean hasFewForkTips() {
        return tipOrigins.size() <= Pack.MAX_FORK_TIPS
                || tipOrigins.size() - tipOrigins.values().stream().distinct().count() <= Pack.MAX_FORK_TIPS;
    }

    private Pack createPack() {
        int firstPosition = events.getFirst().getPosition();
        int[] entryIndexes = new int[events.getLast().getPosition() - firstPosition + 1];
        Arrays.fill(entryIndexes, -1);
        for (int index = 0; index < events.size(); index++) {
            entryIndexes[events.get(index).getPosition() - firstPosition] = index;
        }
        IntUnaryOperator entryIndexOf =
                position -> position < firstPosition ? -1 : entryIndexes[position - firstPosition];

        IntRBTreeSet externalSet = new IntRBTreeSet();
        for (int index = 0; index < events.size(); index++) {
            int[] cited = parentPositions.get(index);
            for (int i = 0; i < cited.length; i++) {
                int entryIndex = entryIndexOf.applyAsInt(cited[i]);
                if (entryIndex < 0) {
                    externalSet.add(cited[i]);
                }
            }
        }
        int[] externalPositions = externalSet.toIntArray();

        BitSet covered = findCoveredEntries(entryIndexOf);
        List<Pack.Entry> entries = new ArrayList<>(events.size());
        Map<ServerKey, byte[]> certificates = new LinkedHashMap<>();
        for (int index = 0; index < events.size(); index++) {
            StoredEvent event = events.get(index);
            int[] references = parentPositions.get(index);
            for (int i = 0; i < references.length; i++) {
                int entryIndex = entryIndexOf.applyAsInt(references[i]);
                references[i] = entryIndex >= 0
                        ? externalPositions.length + entryIndex
                        : Arrays.binarySearch(externalPositions, references[i]);
            }
            if (!covered.get(index)) {
                room.retainEvent(event.getPosition());
            }
            ServerCertificate certificate = room.getOrigin(event).getCertificate();
            if (event.getSequence() == 1) {
                certificates.put(certificate.key(), certificate.encoded());
            }
            entries.add(new Pack.Entry(
                    event.getFormat(),
                    certificate.key(),
                    event.getSequence(),
                    references,
                    event.getTimestamp(),
                    bodies.get(index),
                    covered.get(index) ? null : room.findSignature(event)));
        }
        List<EventId> externalIds = Arrays.stream(externalPositions)
                .mapToObj(position -> room.getEvent(position).getId())
                .toList();
        return new Pack(externalIds, entries, List.copyOf(certificates.values()));
    }

    /**
     * Returns the entries that need no signature, because a later one of their chain has one. The chains' signatures are kept
     * at an event that may end a server's join or reopen the room: a departed server may read that event but not the later ones.
     */
    private BitSet findCoveredEntries(IntUnaryOperator entryIndexOf) {
        BitSet covered = new BitSet(events.size());
        Set<Origin> activeOrigins = new HashSet<>();
        int removalIndex = -1;
        for (int index = 0; index < events.size(); index++) {
            StoredEvent event = events.get(index);
            int previousIndex = event.getSequence() > 1
                    ? entryIndexOf.applyAsInt(parentPositions.get(index)[0])
                    : -1;
            if (previousIndex > removalIndex) {
                covered.set(previousIndex);
            }
            if (activeOrigins.size() <= MAX_PRECAUTIONARY_SIGNATURES) {
                activeOrigins.add(room.getOrigin(event));
            }
            if (event.isState() && needsSignatures(event, activeOrigins.size())) {
                removalIndex = index;
                activeOrigins.clear();
            }
        }
        return covered;
    }

    private boolean needsSignatures(StoredEvent event, int activeOriginCount) {
        RoomServers servers = room.getServers();
        return activeOriginCount > MAX_PRECAUTIONARY_SIGNATURES
                ? servers.mayBeRemoval(event) && servers.isLikelyRemoval(event)
                : servers.mayBeRemoval(event) || LastServers.mayReopenRoom(room, event);
    }
}

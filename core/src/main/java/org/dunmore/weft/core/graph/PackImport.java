package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one pack and appends its new events to a room, whole or not at all. Call {@link #resolveReferences} until it
 * is done; then, with no other append in between, {@link #verifyEvents} and {@link #commitEvents}. These throw {@link
 * MalformedDataException} if the pack breaks a structural rule.
 */
public final class PackImport {
    /** The result of {@link #resolveReferences}. */
    public enum Resolution {
        COMPLETE,
        INCOMPLETE,
        MISSING_PARENTS
    }

    // Costs in units of about a microsecond, for fair queueing.
    private static final int EVENT_COST = 3;
    private static final int WEIGHT_PER_COST = 512;
    private static final int SIGNATURE_COST = 45;
    private static final int STORED_LOOKUP_COST = 100;

    private static final int MAX_STORED_LOOKUPS_PER_CALL = 256;

    private static final int NEW = -1;
    private static final int STORED_AT_UNKNOWN_POSITION = -2;

    private final RoomRegistry registry;
    private final Room room;
    private final Pack pack;
    private final PackCertificates certificates;
    private final int externalCount;

    // Indexed by reference.
    private final EventId[] ids;
    private final int[] positions;
    private final Origin[] likelyOrigins;

    private final boolean[] cited;

    // Indexed by entry.
    private final Event[] events;
    private final PackOrigin[] origins;

    private final Map<ServerKey, PackOrigin> originsByKey = new HashMap<>();
    private final IntArrayList duplicatePositions = new IntArrayList();
    private int weight;
    private final List<NewRow> rows = new ArrayList<>();
    private final int[] frontiersAfter;
    private final int[] frontiers = new int[Event.MAX_PARENTS + 1];
    private int resolvedCount;
    private int hashedCount;
    private int authorizedCount;
    private boolean aborted;

    /** False while the sequences of each origin ascend, so that no two events can be equal. */
    private boolean mayRepeatEvents;

    private int newCount;
    private int forkTipCount;
    private long cost;

    /** What the checks of one pack know of an origin. */
    private static final class PackOrigin {
        private @Nullable ServerCertificate certificate;
        private @Nullable String checkedSender;
        private int maxStoredSequence;
        private int lastSequence;

        /** Returns false for an origin without new events, whose certificate no check needs. */
        boolean hasName(String serverName) {
            return certificate != null && certificate.name().equals(serverName);
        }
    }

    public PackImport(RoomRegistry registry, Room room, Pack pack, TrustRoot trustRoot) {
        this.registry = registry;
        this.room = room;
        this.pack = pack;
        certificates = new PackCertificates(room.getChains(), pack.certificates(), trustRoot);
        externalCount = pack.externalIds().size();
        events = new Event[pack.entries().size()];
        ids = pack.externalIds().toArray(new EventId[externalCount + events.length]);
        positions = new int[ids.length];
        cited = new boolean[ids.length];
        origins = new PackOrigin[events.length];
        frontiersAfter = new int[events.length];
        likelyOrigins = new Origin[externalCount];
        for (Pack.Entry entry : pack.entries()) {
            weight += entry.getWeight();
            if (entry.sequence() > 1 && entry.references()[0] < externalCount) {
                likelyOrigins[entry.references()[0]] = room.getChains().findOrigin(entry.origin());
            }
        }
        cost = (long) weight / WEIGHT_PER_COST + externalCount / 8;
    }

    /** Looks up a bounded number of the events outside the pack that it cites. */
    public Resolution resolveReferences() {
        for (int lookupCount = 0; resolvedCount < externalCount; resolvedCount++) {
            int position = room.findRecentPosition(ids[resolvedCount]);
            if (position < 0) {
                if (lookupCount++ == MAX_STORED_LOOKUPS_PER_CALL) {
                    return Resolution.INCOMPLETE;
                }
                cost += STORED_LOOKUP_COST;
                position = room.findPosition(ids[resolvedCount], likelyOrigins[resolvedCount]);
                if (position < 0) {
                    return Resolution.MISSING_PARENTS;
                }
            }
            positions[resolvedCount] = position;
        }
        return Resolution.COMPLETE;
    }

    /** Recomputes the IDs of up to {@code maxCount} more events, and returns whether all are done. */
    public boolean hashEvents(int maxCount) {
        int count = Math.min(maxCount, events.length - hashedCount);
        cost += (long) EVENT_COST * count;
        for (int endIndex = hashedCount + count; hashedCount < endIndex; hashedCount++) {
            hashEntry(hashedCount);
        }
        return hashedCount == events.length;
    }

    /** Recomputes the remaining IDs, finds the new events, and checks their chains, senders and signatures. */
    public void verifyEvents() {
        hashEvents(events.length);
        findDuplicates();
        if (newCount > 0) {
            checkTipCount();
            checkOrigins();
            checkSignatures();
        }
    }

    /** Returns how many new branches the pack starts in chains of {@code serverName} that already have one. */
    public int countForks(String serverName) {
        if (originsByKey.values().stream().noneMatch(origin -> origin.hasName(serverName))) {
            return 0;
        }
        BitSet extendedReferences = new BitSet();
        IntSet extendedPositions = new IntOpenHashSet();
        Set<ServerKey> startedOrigins = new HashSet<>();
        int forkCount = 0;
        for (int index = 0; index < events.length; index++) {
            Pack.Entry entry = pack.entries().get(index);
            if (!isNew(externalCount + index) || !origins[index].hasName(serverName)) {
                continue;
            }
            boolean fork;
            if (entry.sequence() == 1) {
                fork = !startedOrigins.add(entry.origin()) || room.getChains().findOrigin(entry.origin()) != null;
            } else if (isNew(entry.references()[0])) {
                fork = extendedReferences.get(entry.references()[0]);
                extendedReferences.set(entry.references()[0]);
            } else {
                StoredEvent previous = room.getEvent(getPosition(entry.references()[0]));
                fork = !extendedPositions.add(previous.getPosition())
                        || room.getChains().getBranch(previous.getBranchIndex()).headPosition != previous.getPosition();
            }
            forkCount += fork ? 1 : 0;
        }
        return forkCount;
    }

    /**
     * Authorizes new events until state resolution has cost {@code workBudget}, and returns whether all are done. From the
     * first call until {@link #commitEvents} or {@link #abortImport}, nothing else may be appended to the room.
     */
    public boolean authorizeEvents(long workBudget) {
        long startWorkCount = room.getWorkCount();
        room.setPendingImport(this);
        try {
            for (;
                    authorizedCount < events.length && room.getWorkCount() - startWorkCount < workBudget;
                    authorizedCount++) {
                if (isNew(externalCount + authorizedCount)) {
                    positions[externalCount + authorizedCount] = room.getLength() + rows.size();
                    rows.add(authorizeEntry(authorizedCount));
                    frontiersAfter[rows.size() - 1] = rows.getLast().frontierAfter();
                }
            }
        } catch (MalformedDataException e) {
            abortImport();
            throw e;
        } finally {
            cost += room.getWorkCount() - startWorkCount;
        }
        return authorizedCount == events.length;
    }

    /** Discards what {@link #authorizeEvents} has derived. The pack can then be imported only by a new instance. */
    public void abortImport() {
        aborted = true;
        room.getStateGraph().rollback();
        room.setPendingImport(null);
    }

    public boolean isAborted() {
        return aborted;
    }

    /** Authorizes the remaining new events and appends them all, and returns where. */
    public LogRange commitEvents() {
        authorizeEvents(Long.MAX_VALUE);
        room.setPendingImport(null);
        int startPosition = room.getLength();
        if (newCount == 0) {
            return new LogRange.Builder(startPosition).build();
        }
        Set<Branch> formerLatestBranches = new HashSet<>();
        for (ServerKey key : originsByKey.keySet()) {
            Origin origin = room.getChains().findOrigin(key);
            if (origin != null) {
                formerLatestBranches.add(origin.getLatestBranch());
            }
        }
        LogRange range = room.appendRows(rows);
        for (Branch tip : room.getChains().getTips()) {
            if (tip.headPosition >= startPosition
                    && tip.origin.branches.size() > 1
                    && !formerLatestBranches.contains(tip)) {
                forkTipCount++;
            }
        }
        return range;
    }

    public int getWeight() {
        return weight;
    }

    public int getNewCount() {
        return newCount;
    }

    /** Returns the position of the last already stored event of each chain in the pack. */
    public IntList getDuplicatePositions() {
        return duplicatePositions;
    }

    /** Returns how many tips the commit left on a branch that their origin was not extending before. */
    public int getForkTipCount() {
        return forkTipCount;
    }

    /** Returns the work since the last call, in units of about a microsecond. */
    public long takeCost() {
        long takenCost = cost + 2L * SIGNATURE_COST * certificates.takeVerifiedCount();
        cost = 0;
        return takenCost;
    }

    private void hashEntry(int index) {
        Pack.Entry entry = pack.entries().get(index);
        int[] references = entry.references();
        int firstParent = entry.sequence() > 1 ? 1 : 0;
        EventId[] parents = new EventId[references.length - firstParent];
        for (int i = 0; i < parents.length; i++) {
            int reference = references[firstParent + i];
            parents[i] = ids[reference];
            cited[reference] = true;
        }
        PackOrigin origin = originsByKey.get(entry.origin());
        if (origin == null) {
            origin = new PackOrigin();
            originsByKey.put(entry.origin(), origin);
        }
        origins[index] = origin;
        mayRepeatEvents |= entry.sequence() <= origin.lastSequence;
        origin.lastSequence = entry.sequence();
        if (firstParent == 1) {
            cited[references[0]] = true;
        }
        Event event = registry.codec.createEvent(
                references.length == 0 ? EventId.ZERO : room.getId().createEventId(),
                entry.origin(),
                entry.sequence(),
                firstParent == 1 ? ids[references[0]] : EventId.ZERO,
                parents,
                entry.timestamp(),
                entry.body());
        if (event.isRoot() && !event.getRoomId().equals(room.getId())) {
            throw new MalformedDataException("create event belongs to another room");
        }
        events[index] = event;
        ids[externalCount + index] = event.id();
        positions[externalCount + index] = NEW;
    }

    /** Goes backward, so that one look-up settles all earlier events of a chain. */
    private void findDuplicates() {
        originsByKey.forEach((key, origin) -> {
            Origin stored = room.getChains().findOrigin(key);
            origin.maxStoredSequence = stored == null ? 0 : stored.maxSequence;
        });
        Set<EventId> newIds = new HashSet<>();
        for (int index = events.length - 1; index >= 0; index--) {
            Event event = events[index];
            int reference = externalCount + index;
            if (isNew(reference) && event.sequence() <= origins[index].maxStoredSequence) {
                cost += STORED_LOOKUP_COST;
                positions[reference] =
                        room.findPosition(event.id(), room.getChains().findOrigin(event.origin()));
                if (!isNew(reference)) {
                    duplicatePositions.add(positions[reference]);
                }
            }
            if (isNew(reference)) {
                newCount++;
                if (mayRepeatEvents && !newIds.add(event.id())) {
                    throw new MalformedDataException("pack holds event " + event.id() + " twice");
                }
            } else if (event.sequence() > 1 && isNew(pack.entries().get(index).references()[0])) {
                positions[pack.entries().get(index).references()[0]] = STORED_AT_UNKNOWN_POSITION;
            }
        }
    }

    private void checkTipCount() {
        Set<ServerKey> tipOrigins = new HashSet<>();
        int extraTipCount = 0;
        for (int reference = externalCount; reference < ids.length; reference++) {
            if (!cited[reference] && isNew(reference) && !tipOrigins.add(events[reference - externalCount].origin())) {
                extraTipCount++;
            }
        }
        if (extraTipCount > Pack.MAX_FORK_TIPS) {
            throw new MalformedDataException("pack has " + extraTipCount + " fork tips, above " + Pack.MAX_FORK_TIPS);
        }
    }

    private void checkOrigins() {
        for (int index = 0; index < events.length; index++) {
            Event event = events[index];
            if (!isNew(externalCount + index)) {
                continue;
            }
            if (event.sequence() > 1) {
                checkPrevious(event, pack.entries().get(index).references()[0]);
            }
            String sender = event.body().sender();
            if (!sender.equals(origins[index].checkedSender)) {
                origins[index].checkedSender = sender;
                String serverName = getCertificate(index).name();
                if (!event.body().isMerge() && !Identifiers.isUserOfServer(sender, serverName)) {
                    throw new MalformedDataException("sender of " + event.id() + " is not a user of " + serverName);
                }
            }
        }
    }

    private void checkPrevious(Event event, int reference) {
        ServerKey previousOrigin;
        int previousSequence;
        if (reference >= externalCount) {
            previousOrigin = events[reference - externalCount].origin();
            previousSequence = events[reference - externalCount].sequence();
        } else {
            StoredEvent previous = room.getEvent(positions[reference]);
            previousOrigin = room.getOrigin(previous).getCertificate().key();
            previousSequence = previous.getSequence();
        }
        if (!previousOrigin.equals(event.origin()) || previousSequence != event.sequence() - 1) {
            throw new MalformedDataException("previous of " + event.id() + " has another origin or a wrong sequence");
        }
    }

    private void checkSignatures() {
        boolean[] covered = new boolean[ids.length];
        IntArrayList signedIndexes = new IntArrayList();
        for (int index = events.length - 1; index >= 0; index--) {
            Pack.Entry entry = pack.entries().get(index);
            if (!isNew(externalCount + index)) {
                continue;
            }
            if (entry.signature() != null) {
                signedIndexes.add(index);
            } else if (!covered[externalCount + index]) {
                throw new MalformedDataException("no signature of its origin covers " + events[index].id());
            }
            if (entry.sequence() > 1) {
                covered[entry.references()[0]] = true;
            }
        }
        for (int index : signedIndexes.toIntArray()) {
            Event event = events[index];
            cost += SIGNATURE_COST;
            byte[] signature = requireNonNull(pack.entries().get(index).signature());
            if (!Ed25519.verifySignature(event.origin(), EventCodec.getSignedBytes(event.id()), signature)) {
                throw new MalformedDataException("invalid signature on " + event.id());
            }
        }
    }

    private NewRow authorizeEntry(int index) {
        Pack.Entry entry = pack.entries().get(index);
        int startPosition = room.getLength();
        int[] references = entry.references();
        int[] parentPositions = new int[references.length];
        int frontierCount = 0;
        int frontier = StateGraph.EMPTY_FRONTIER;
        for (int i = 0; i < references.length; i++) {
            int position = positions[references[i]];
            if (position < 0) {
                position = getPosition(references[i]);
            }
            parentPositions[i] = position;
            int parentFrontier = position >= startPosition
                    ? frontiersAfter[position - startPosition]
                    : room.getEvent(position).getFrontierAfter();
            if (parentFrontier != frontier) {
                frontier = parentFrontier;
                frontiers[frontierCount++] = frontier;
            }
        }
        if (frontierCount > 1) {
            frontier = room.getStateGraph().mergeFrontiers(frontiers, frontierCount);
        }
        ServerCertificate certificate = getCertificate(index);
        NewRow row = room.authorizeEvent(
                events[index],
                certificate,
                entry.signature(),
                parentPositions,
                frontier,
                positions[externalCount + index]);
        // A merge event needs no authorization, so only a server with a joined user may start a chain with one.
        if (entry.sequence() == 1
                && (!row.accepted()
                        || (entry.body().isMerge()
                                && !RoomServers.hasJoinedUser(room.getState(frontier), certificate.name())))) {
            throw new MalformedDataException("chain of " + certificate.name() + " starts with an unauthorized event");
        }
        return row;
    }

    private boolean isNew(int reference) {
        return positions[reference] == NEW;
    }

    private int getPosition(int reference) {
        if (positions[reference] == STORED_AT_UNKNOWN_POSITION) {
            cost += STORED_LOOKUP_COST;
            positions[reference] = room.findPosition(ids[reference]);
        }
        return positions[reference];
    }

    private ServerCertificate getCertificate(int index) {
        PackOrigin origin = origins[index];
        if (origin.certificate == null) {
            origin.certificate = certificates.getCertificate(events[index].origin());
        }
        return origin.certificate;
    }
}

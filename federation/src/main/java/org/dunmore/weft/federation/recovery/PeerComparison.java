package org.dunmore.weft.federation.recovery;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.ListedRoom;
import org.dunmore.weft.federation.wire.Message.RoomList;
import org.dunmore.weft.federation.wire.Message.RoomListRequest;
import org.dunmore.weft.federation.wire.Message.RoomProof;
import org.dunmore.weft.federation.wire.Message.RoomProofRequest;
import org.dunmore.weft.federation.wire.Message.TagAction;
import org.dunmore.weft.federation.wire.Message.TransactionTags;
import org.jspecify.annotations.Nullable;

/** The comparison of this server's rooms with one peer's list, across that peer's connections. */
final class PeerComparison {
    /** The next page is requested while fewer listed rooms than this are being restored. */
    private static final int MAX_RESTORING_ROOMS = 2 * RoomList.MAX_ROOMS;

    // What a peer earns. A link of 256 kbit/s delivers faster than this.
    private static final long MILLIS_PER_ROOM = 500;
    private static final long MILLIS_PER_EVENT = 5;

    /** A pack yields its events only at its end. Until then its bytes count, so that 32 kbit/s keep a deadline open. */
    private static final long PACK_BYTES_PER_MILLI = 4;

    private static final int LOOKUP_COST = 100;
    private static final int PROOF_COST = 500;

    /** A listed room of which this server lacks events. */
    private static final class Difference {
        final ListedRoom listed;

        /** Postponed by the events of this room, whichever peer delivers them. */
        final ProgressDeadline deadline;

        boolean awaitsProof;
        boolean proven;
        int checkedLength;

        /** When the peer listed or proved the room, or last delivered events of it. */
        long progressMillis;

        Difference(ListedRoom listed, int checkedLength, ProgressDeadline deadline, long now) {
            progressMillis = now;
            this.deadline = deadline;
            this.listed = listed;
            this.checkedLength = checkedLength;
        }
    }

    private final NodeContext context;
    private final RoomRecovery recovery;
    private final RoomCompleteness completeness;
    private final UncomparedPeers uncomparedPeers;
    private final Peer peer;
    private final Map<RoomId, Difference> differences = new LinkedHashMap<>();

    /** The held or proven rooms that the peer has listed. Each counts as progress only once. */
    private final Set<RoomId> creditedRoomIds = new HashSet<>();

    private final Backoff listBackoff = new Backoff(100, 60_000);
    private @Nullable Connection listConnection;
    private boolean listRequired = true;
    private boolean awaitsPage;
    private int nextCursor;
    private boolean listed;

    /** When the latest page or the tags were requested. */
    private long requestMillis;

    private @Nullable Connection tagsConnection;
    private boolean tagsReceived;

    /** Applies to all rooms. Only the rooms and events that this peer itself delivers postpone it. */
    private final ProgressDeadline deadline;

    private long creditedEventCount;
    private long creditedPackBytes;
    private boolean awaited = true;

    PeerComparison(
            NodeContext context,
            RoomRecovery recovery,
            RoomCompleteness completeness,
            UncomparedPeers uncomparedPeers,
            Peer peer) {
        this.uncomparedPeers = uncomparedPeers;
        this.context = context;
        this.recovery = recovery;
        this.completeness = completeness;
        this.peer = peer;
        deadline = new ProgressDeadline(context.scheduler());
        creditedPackBytes = peer.getPackChunkBytes();
        requestMillis = context.scheduler().getNow();
    }

    /** Returns whether the peer has sent a list to its end. */
    boolean isListed() {
        return listed;
    }

    /** Returns whether this server holds every event of the peer's list, and the peer's transaction tags. */
    boolean isComplete() {
        return listed && !listRequired && !isListing() && differences.isEmpty() && !needsTags();
    }

    /** Returns whether a page or a listed event is outstanding on an open connection. */
    boolean isActive() {
        return peer.isConnected() && (listRequired || needsTags() || isListing() || !differences.isEmpty());
    }

    /** Returns whether clients should wait for this comparison. */
    boolean isAwaited() {
        return awaited;
    }

    /** Returns whether this comparison is awaited and may still bring events of {@code roomId}. */
    boolean isAwaitedFor(RoomId roomId) {
        return awaited
                && !isStalled(differences.get(roomId))
                && (!listed || listRequired || isListing() || differences.containsKey(roomId));
    }

    /** Returns whether the peer may still bring events of {@code roomId} or their tags, and has lately shown progress in that. */
    boolean isProgressingFor(RoomId roomId, long now) {
        Difference difference = differences.get(roomId);
        long minMillis = now - RoomRecovery.getContactTimeoutMillis(peer);
        return awaited
                && (((!listed || isListing() || needsTags()) && requestMillis > minMillis)
                        || (difference != null && difference.progressMillis > minMillis && !isStalled(difference)));
    }

    /** Returns whether the peer is expected to return events that this server wrote in {@code roomId}. */
    boolean isRestoring(RoomId roomId) {
        Difference difference = differences.get(roomId);
        boolean expectsEvents =
                difference != null && (difference.proven || difference.awaitsProof) && !isRecovered(difference.listed);
        boolean expectsTags = needsTags() && completeness.wasIncomplete(roomId) && creditedRoomIds.contains(roomId);
        return awaited && !isStalled(difference) && (expectsEvents || expectsTags);
    }

    /** Returns whether returned transaction tags are the first answer to a request. */
    boolean acceptTags() {
        boolean expected = tagsConnection != null && !tagsReceived;
        tagsReceived |= expected;
        return expected;
    }

    /** Requests the list again, because the peer has mentioned {@code roomId}, which this server does not hold. */
    void handleUnknownRoom(RoomId roomId) {
        Difference difference = differences.get(roomId);
        listRequired |= !isListing() && (difference == null || !difference.awaitsProof);
    }

    void requestList() {
        listRequired |= !isListing() && differences.isEmpty();
    }

    /** Gives the peer its whole timeout again, after this server could not take its events. */
    void restartTimeout() {
        deadline.restartTimeout();
    }

    void restartIfStalled() {
        listRequired |= !isListing() && !differences.isEmpty() && isStalled();
    }

    /** Removes the differences that have been fetched, applies the timeout, and requests the next page if it is due. */
    void advanceComparison(long now) {
        differences.values().removeIf(this::checkDifference);
        creditPackBytes(now);
        boolean stalled = isStalled();
        if (stalled && !uncomparedPeers.containsPeer(peer)) {
            // The room's ordinary replication fetches the rest, and RoomCompleteness keeps what is proven to be
            // missing.
            differences
                    .values()
                    .removeIf(difference ->
                            !difference.awaitsProof && !completeness.isUncompared(difference.listed.roomId()));
        }
        Connection connection = peer.getConnection();
        awaited = !stalled && connection != null && !connection.isOverdue() && expectsData(connection, now);
        if (connection == null) {
            return;
        }
        if (!connection.equals(listConnection)) {
            listConnection = connection;
            listRequired |= isListing() || !differences.isEmpty();
            awaitsPage = false;
            nextCursor = 0;
        }
        if (needsTags() && !connection.equals(tagsConnection)) {
            tagsConnection = connection;
            requestMillis = now;
            connection.sendMessage(new TransactionTags(TagAction.REQUEST, new byte[0]));
        }
        if (listRequired && now >= listBackoff.getEndMillis()) {
            listRequired = false;
            listBackoff.recordFailure(now);
            listed &= differences.isEmpty();
            differences.clear();
            requestPage(connection);
        } else if (nextCursor > 0 && !awaitsPage && mayRequestNextPage(stalled)) {
            requestPage(connection);
        }
    }

    /** Compares a page with the stored rooms, and returns the cost. */
    long handleRoomList(Connection connection, RoomList page) {
        if (!awaitsPage) {
            return page.rooms().size();
        }
        awaitsPage = false;
        nextCursor = page.rooms().size() == RoomList.MAX_ROOMS ? page.nextCursor() : 0;
        listed |= nextCursor == 0;
        for (int index = 0; index < page.rooms().size(); index++) {
            compareRoom(
                    connection, page.rooms().get(index), page.departedIndexes().contains(index));
        }
        return (long) LOOKUP_COST * page.rooms().size();
    }

    /** Starts to fetch a proven room, and returns the cost. Throws {@link MalformedDataException} for a false proof. */
    long handleRoomProof(Connection connection, RoomProof proof) {
        ServerCertificate certificate = context.trustRoot().verifyCertificate(proof.certificate());
        Event event = new EventCodec().decode(proof.encodedEvent());
        if (!certificate.name().equals(context.getServerName())
                || !event.origin().equals(certificate.key())
                || !event.getRoomId().equals(proof.roomId())
                || !Ed25519.verifySignature(event.origin(), EventCodec.getSignedBytes(event.id()), proof.signature())) {
            throw new MalformedDataException("room proof is not an event that this server signed in that room");
        }
        Difference difference = differences.get(proof.roomId());
        if (difference != null && difference.awaitsProof) {
            difference.awaitsProof = false;
            difference.progressMillis = context.scheduler().getNow();
            creditRoom(connection, proof.roomId());
            if (completeness.holdsEvent(proof.roomId(), event.id())) {
                fetchMissingTip(connection, difference.listed);
            } else {
                difference.proven = true;
                List<EventId> tips = difference.listed.tips();
                // A removed server is sent the past of its removal, which may not include its own last event.
                boolean removed = difference.listed.ownEventId() == null && !tips.isEmpty();
                recovery.restoreRoom(connection, proof.roomId(), removed ? tips.getFirst() : event.id());
            }
        }
        return PROOF_COST;
    }

    /** Without a sign of a loss, other servers' events are an ordinary gap, for which clients wait only briefly. */
    private boolean expectsData(Connection connection, long now) {
        if (listed && differences.isEmpty() && !needsTags()) {
            return false;
        }
        return recovery.isLossSuspected()
                || now < recovery.getContactDeadlineMillis(peer)
                || (connection.wasHeardSince(now - RoomRecovery.getContactTimeoutMillis(peer))
                        && (!listed || differences.values().stream().anyMatch(difference -> difference.awaitsProof)));
    }

    private boolean isStalled() {
        return deadline.hasExpired() && differences.values().stream().allMatch(this::isStalled);
    }

    private boolean isStalled(@Nullable Difference difference) {
        return deadline.hasExpired() && (difference == null || difference.deadline.hasExpired());
    }

    /** Any peer may hold tags, because the list of this server's replicas may be lost too. */
    private boolean needsTags() {
        return !tagsReceived && recovery.isLossSuspected();
    }

    private boolean isListing() {
        return awaitsPage || nextCursor > 0;
    }

    /** Unproven entries always count, so a peer cannot fill the heap with invented rooms. */
    private boolean mayRequestNextPage(boolean stalled) {
        return differences.values().stream()
                        .filter(difference -> difference.awaitsProof || (difference.proven && !stalled))
                        .count()
                < MAX_RESTORING_ROOMS;
    }

    private void requestPage(Connection connection) {
        awaitsPage = true;
        requestMillis = context.scheduler().getNow();
        connection.sendMessage(new RoomListRequest(nextCursor));
    }

    private void compareRoom(Connection connection, ListedRoom entry, boolean hasPeerLeft) {
        RoomId roomId = entry.roomId();
        Room room = context.rooms().findRoom(roomId);
        if ((room == null ? RoomTombstone.readFrom(context.store(), roomId) != null : room.awaitsOwnEvents())
                && !completeness.isIncomplete(roomId)) {
            // This is no loss. If a member takes this server for one, a merge may have canceled its removal.
            if (room != null || (entry.ownEventId() != null && !hasPeerLeft)) {
                fetchMissingTip(connection, entry);
            }
            return;
        }
        boolean member = room != null && room.getServers().isJoined(peer.getName());
        if (member) {
            creditRoom(connection, roomId);
        }
        if (room != null) {
            checkOwnChain(room);
        }
        if (holdsListedEvents(entry)) {
            completeness.recordCompared(roomId, peer);
            return;
        }
        Difference difference = new Difference(
                entry,
                room == null ? 0 : room.getLength(),
                new ProgressDeadline(deadline),
                context.scheduler().getNow());
        difference.awaitsProof = !holdsOwnEvent(entry);
        if (difference.awaitsProof) {
            connection.sendMessage(new RoomProofRequest(roomId));
        } else if (!member || !completeness.isShared(roomId)) {
            // Ordinary replication runs only between servers that are joined in the stored state, which may be
            // outdated.
            fetchMissingTip(connection, entry);
        }
        differences.put(roomId, difference);
    }

    private void fetchMissingTip(Connection connection, ListedRoom entry) {
        entry.tips().stream()
                .filter(tip -> !completeness.holdsEvent(entry.roomId(), tip))
                .findFirst()
                .ifPresent(tip -> recovery.fetchEvent(connection, entry.roomId(), tip));
    }

    private void creditRoom(Connection connection, RoomId roomId) {
        if (creditedRoomIds.add(roomId)) {
            deadline.addMillis(MILLIS_PER_ROOM);
            connection.grantRoomAllowance(1);
        }
    }

    /** Unverified bytes postpone only the rooms in which this peer has proven a loss that is not yet repaired. */
    private void creditPackBytes(long now) {
        long earnedMillis = (peer.getPackChunkBytes() - creditedPackBytes) / PACK_BYTES_PER_MILLI;
        if (earnedMillis == 0) {
            return;
        }
        creditedPackBytes = peer.getPackChunkBytes();
        for (Difference difference : differences.values()) {
            if (difference.proven && completeness.isIncomplete(difference.listed.roomId())) {
                difference.deadline.addMillis(earnedMillis);
                difference.progressMillis = now;
            }
        }
    }

    /** Returns whether the listed events have arrived. */
    private boolean checkDifference(Difference difference) {
        RoomId roomId = difference.listed.roomId();
        Room room = context.rooms().findRoom(roomId);
        if (room == null || room.getLength() == difference.checkedLength) {
            return false;
        }
        int newEventCount = room.getLength() - difference.checkedLength;
        long deliveredCount = Math.min(newEventCount, peer.getDeliveredEventCount() - creditedEventCount);
        creditedEventCount += deliveredCount;
        if (deliveredCount > 0) {
            difference.progressMillis = context.scheduler().getNow();
        }
        // Once another member has confirmed the room, its live events are no sign that this peer delivers.
        if (completeness.isUncompared(roomId)) {
            difference.deadline.addMillis(MILLIS_PER_EVENT * newEventCount);
        }
        if (completeness.isUncompared(roomId) || completeness.isIncomplete(roomId)) {
            deadline.addMillis(MILLIS_PER_EVENT * deliveredCount);
        }
        difference.checkedLength = room.getLength();
        checkOwnChain(room);
        boolean complete = holdsListedEvents(difference.listed);
        if (complete) {
            completeness.recordCompared(roomId, peer);
        }
        return complete;
    }

    private void checkOwnChain(Room room) {
        if (completeness.detectReturnedEvents(room)) {
            recovery.recordLoss(peer);
        }
    }

    /** Returns whether another member has confirmed the room, and this peer listed no further event of this server. */
    private boolean isRecovered(ListedRoom entry) {
        return entry.ownEventId() != null && !completeness.isUncompared(entry.roomId()) && holdsOwnEvent(entry);
    }

    /** For a removed server the entry has only the removal. An older copy of the room may end in an earlier one. */
    private boolean holdsOwnEvent(ListedRoom entry) {
        EventId ownEventId = entry.ownEventId();
        return ownEventId == null
                ? context.rooms().findRoom(entry.roomId()) != null && holdsTips(entry)
                : completeness.holdsEvent(entry.roomId(), ownEventId);
    }

    private boolean holdsListedEvents(ListedRoom entry) {
        return holdsOwnEvent(entry) && holdsTips(entry);
    }

    private boolean holdsTips(ListedRoom entry) {
        return entry.tips().stream().allMatch(tip -> completeness.holdsEvent(entry.roomId(), tip));
    }
}

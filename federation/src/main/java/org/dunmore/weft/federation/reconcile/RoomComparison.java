package org.dunmore.weft.federation.reconcile;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.RoomDigests;

/**
 * Compares the silent rooms of two connected servers, and has those that differ announced again
 * (docs/internals/dissemination.md#silent-rooms). Each end keeps the other's last digests, so equal rooms cost no traffic.
 */
public final class RoomComparison {
    private static final long POLL_MILLIS = 5000;

    /** A room counts as silent this long after its last event. Any other is announced because it changes. */
    private static final long SILENCE_MILLIS = 10_000;

    /** A connection without a link is compared only after this time, by which that of an audit has closed. */
    private static final long MIN_UNLINKED_AGE_MILLIS = 150_000;

    // The least time between two messages on a connection.
    private static final long LAN_INTERVAL_MILLIS = 10_000;
    private static final long WAN_INTERVAL_MILLIS = 30_000;
    private static final long METERED_INTERVAL_MILLIS = 60_000;

    // A difference may never end, as with a hostile peer.
    private static final long MIN_REPETITION_MILLIS = 30_000;
    private static final long MAX_REPETITION_MILLIS = 900_000;

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Map<Connection, Comparison> comparisons = new LinkedHashMap<>();
    private long computedMillis = Scheduler.DISTANT_PAST;
    private boolean hasNewComparison;

    public RoomComparison(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        scheduler = context.scheduler();
        scheduler.scheduleAction(scheduler.getNow() + POLL_MILLIS, this::compareRooms);
    }

    public void handleDigests(Connection connection, RoomDigests message) {
        getComparison(connection).received =
                message.digests().stream().mapToInt(Integer::intValue).toArray();
    }

    private Comparison getComparison(Connection connection) {
        hasNewComparison |= !comparisons.containsKey(connection);
        return comparisons.computeIfAbsent(connection, Comparison::new);
    }

    private void compareRooms() {
        long now = scheduler.getNow();
        comparisons.keySet().removeIf(connection -> !connection.isOpen());
        startComparisons(now);
        if (hasNewComparison || computedMillis < replicator.getLastAppendMillis() + SILENCE_MILLIS) {
            computeDigests(now);
        }
        for (Comparison comparison : comparisons.values()) {
            if (comparison.connection.getPeer().isOverWan() && peers.yieldsToHeal()) {
                // Rooms differ during a heal, and its link has no bytes to spare.
                Arrays.fill(comparison.equalMillis, now);
            } else {
                comparison.sendDigests(now);
                comparison.repairDifferences(now);
            }
        }
        scheduler.scheduleAction(now + POLL_MILLIS, this::compareRooms);
    }

    private void startComparisons(long now) {
        List<Connection> uncompared = peers.getConnections().stream()
                .filter(connection ->
                        connection.hasFeature(RoomDigests.FEATURE) && !comparisons.containsKey(connection))
                .toList();
        if (uncompared.isEmpty()) {
            return;
        }
        Set<Peer> linkedPeers = replicator.getReplicas().stream()
                .flatMap(replica -> replica.getLinks().stream())
                .filter(link -> link.getState().getMode() != LinkMode.NONE)
                .map(RoomLink::getPeer)
                .collect(Collectors.toSet());
        uncompared.stream()
                .filter(connection -> linkedPeers.contains(connection.getPeer())
                        || now - connection.getOpenedMillis() >= MIN_UNLINKED_AGE_MILLIS)
                .forEach(this::getComparison);
    }

    private void computeDigests(long now) {
        computedMillis = now;
        hasNewComparison = false;
        Map<Peer, int[]> digestsByPeer = new HashMap<>();
        comparisons.forEach((connection, comparison) -> {
            Arrays.fill(comparison.own, 0);
            digestsByPeer.put(connection.getPeer(), comparison.own);
        });
        for (RoomReplica replica : replicator.getReplicas()) {
            if (isCompared(replica, now)) {
                int digest = new ByteReader(replica.getRoom().computeEventsDigest()).readInt();
                for (Peer member : replica.getMembers()) {
                    int[] digests = digestsByPeer.get(member);
                    if (digests != null) {
                        digests[getBucket(replica)] ^= digest;
                    }
                }
            }
        }
    }

    private static boolean isCompared(RoomReplica replica, long now) {
        return replica.isJoined() && now - replica.getLastAppendMillis() >= SILENCE_MILLIS;
    }

    private static int getBucket(RoomReplica replica) {
        return Math.floorMod(replica.getRoom().getId().createEventId().getLeadingWord(), RoomDigests.BUCKET_COUNT);
    }

    /** The digests of one connection. Both ends start with zeros, which stand for no rooms. */
    private final class Comparison {
        final Connection connection;
        final int[] own = new int[RoomDigests.BUCKET_COUNT];

        /** When each bucket was last known to be equal. */
        final long[] equalMillis = new long[RoomDigests.BUCKET_COUNT];

        int[] received = new int[RoomDigests.BUCKET_COUNT];
        private int[] sent = new int[RoomDigests.BUCKET_COUNT];
        private long sentMillis;

        /** The backoff of each bucket that differs and has been announced again. */
        private final Map<Integer, Backoff> repetitions = new HashMap<>();

        Comparison(Connection connection) {
            this.connection = connection;
            // A new connection carries the tips of every shared room anyway.
            sentMillis = scheduler.getNow();
            Arrays.fill(equalMillis, sentMillis);
        }

        void sendDigests(long now) {
            if (now - sentMillis >= getIntervalMillis() && !Arrays.equals(own, sent)) {
                sent = own.clone();
                sentMillis = now;
                connection.getBatch().addMessage(new RoomDigests(IntList.of(sent)), POLL_MILLIS);
            }
        }

        /** Announces the rooms of each bucket that has differed for longer than the peer's digests can lag. */
        void repairDifferences(long now) {
            long lagMillis = getIntervalMillis() + 3 * POLL_MILLIS;
            for (int bucket = 0; bucket < own.length; bucket++) {
                if (own[bucket] == received[bucket]) {
                    equalMillis[bucket] = now;
                    repetitions.remove(bucket);
                } else if (now - equalMillis[bucket] >= lagMillis) {
                    Backoff backoff = repetitions.computeIfAbsent(
                            bucket, _ -> new Backoff(MIN_REPETITION_MILLIS, MAX_REPETITION_MILLIS));
                    if (now >= backoff.getEndMillis()) {
                        backoff.recordFailure(now);
                        repeatAnnouncements(bucket, now);
                    }
                }
            }
        }

        private void repeatAnnouncements(int bucket, long now) {
            Peer peer = connection.getPeer();
            for (RoomReplica replica : List.copyOf(replicator.getReplicas())) {
                if (getBucket(replica) == bucket && isCompared(replica, now) && replica.isMember(peer.getName())) {
                    replica.getLink(peer).repeatAnnouncement();
                }
            }
        }

        private long getIntervalMillis() {
            Peer peer = connection.getPeer();
            if (peer.isMetered() || context.settings().metered()) {
                return METERED_INTERVAL_MILLIS;
            }
            return peer.isOverWan() ? WAN_INTERVAL_MILLIS : LAN_INTERVAL_MILLIS;
        }
    }
}

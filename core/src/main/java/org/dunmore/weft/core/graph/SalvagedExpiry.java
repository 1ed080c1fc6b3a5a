package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * What {@code m.room.retention} had hidden in another log: that of a replaced or lost store, or of a member when this server joined.
 * It names no position, so it holds for any order of import and for any part of the events.
 *
 * @param policyId the policy that was in force, or {@link EventId#ZERO} if its row is destroyed
 * @param lastExpiredId the last event of the hidden prefix of a replaced log, or {@link EventId#ZERO}
 * @param earlierPolicyIds the other policies of the room, which an import can deliver before {@code policyId}
 * @param chainEnds for each origin, the bounds of its hidden events
 * @param forkIds own events that were authored later, but lie within those bounds because the wall clock went back
 */
public record SalvagedExpiry(
        EventId policyId,
        EventId lastExpiredId,
        List<EventId> earlierPolicyIds,
        Map<ServerKey, ChainEnd> chainEnds,
        List<EventId> forkIds) {
    public static final String POLICY_TYPE = "m.room.retention";

    // The rows of Table.RETENTION that hold the corresponding positions for one room.
    public static final int POLICY_POSITION_ROW = 0;
    public static final int EXPIRED_END_ROW = 1;

    /** An origin reuses sequences after a data loss, so only {@code timestamp} excludes the events of its new fork. */
    public record ChainEnd(int sequence, long timestamp) {
        public ChainEnd computeUnion(ChainEnd other) {
            return new ChainEnd(Math.max(sequence, other.sequence), Math.max(timestamp, other.timestamp));
        }
    }

    public static @Nullable SalvagedExpiry findExpiry(KeyValueStore store, RoomId roomId) {
        byte[] value = store.get(createKey(roomId));
        return value == null ? null : decodeExpiry(value);
    }

    public static SalvagedExpiry decodeExpiry(byte[] value) {
        ByteReader reader = new ByteReader(value);
        EventId policyId = EventId.read(reader);
        EventId lastExpiredId = EventId.read(reader);
        if (reader.getRemaining() == 0) {
            // The row has data format 7.
            return new SalvagedExpiry(policyId, lastExpiredId, List.of(), Map.of(), List.of());
        }
        List<EventId> earlierPolicyIds = reader.readList(Integer.MAX_VALUE, "policy count", EventId::read);
        Map<ServerKey, ChainEnd> chainEnds = new LinkedHashMap<>();
        for (int count = reader.readVarint(); count > 0; count--) {
            chainEnds.put(ServerKey.read(reader), new ChainEnd(reader.readVarint(), reader.readLong()));
        }
        return new SalvagedExpiry(
                policyId,
                lastExpiredId,
                earlierPolicyIds,
                chainEnds,
                reader.readList(Integer.MAX_VALUE, "fork count", EventId::read));
    }

    /** Returns a modifiable set of the rooms that have an expiry. */
    public static Set<RoomId> listRoomIds(KeyValueStore store) {
        return store.streamKeys(Table.SALVAGED_EXPIRIES.createKey())
                .filter(key -> key.length == 1 + EventId.BYTES)
                .map(key -> RoomId.read(new ByteReader(key, 1, key.length)))
                .collect(Collectors.toCollection(HashSet::new));
    }

    public void storeExpiry(KeyValueStore store, RoomId roomId) {
        store.put(createKey(roomId), encodeExpiry());
    }

    public byte[] encodeExpiry() {
        ByteWriter value = new ByteWriter();
        policyId.write(value);
        lastExpiredId.write(value);
        value.writeList(earlierPolicyIds, EventId::write).writeVarint(chainEnds.size());
        chainEnds.forEach((origin, end) -> {
            origin.write(value);
            value.writeVarint(end.sequence).writeLong(end.timestamp);
        });
        return value.writeList(forkIds, EventId::write).toByteArray();
    }

    public static void deleteExpiry(KeyValueStore store, RoomId roomId) {
        store.delete(createKey(roomId));
    }

    /** Returns the expiry under {@code newPolicyId}, without the events whose timestamps exceed {@code maxTimestamp}. */
    public SalvagedExpiry replacePolicy(EventId newPolicyId, long maxTimestamp) {
        Map<ServerKey, ChainEnd> newEnds = new LinkedHashMap<>(chainEnds);
        newEnds.replaceAll((_, end) -> new ChainEnd(end.sequence, Math.min(end.timestamp, maxTimestamp)));
        // The ancestors of lastExpiredId are hidden whatever their timestamps.
        EventId newLastId = newEnds.equals(chainEnds) ? lastExpiredId : EventId.ZERO;
        return new SalvagedExpiry(newPolicyId, newLastId, earlierPolicyIds, newEnds, forkIds);
    }

    /** Adds those of {@code policyIds} that this expiry does not name yet to {@link #earlierPolicyIds}. */
    public SalvagedExpiry addEarlierPolicies(List<EventId> policyIds) {
        List<EventId> union = Stream.concat(earlierPolicyIds.stream(), policyIds.stream())
                .filter(id -> !id.equals(policyId))
                .distinct()
                .toList();
        return new SalvagedExpiry(policyId, lastExpiredId, union, chainEnds, forkIds);
    }

    public SalvagedExpiry addFork(EventId eventId) {
        return new SalvagedExpiry(
                policyId,
                lastExpiredId,
                earlierPolicyIds,
                chainEnds,
                Stream.concat(forkIds.stream(), Stream.of(eventId)).toList());
    }

    public SalvagedExpiry addChainEnds(Map<ServerKey, ChainEnd> otherEnds) {
        Map<ServerKey, ChainEnd> union = new LinkedHashMap<>(chainEnds);
        otherEnds.forEach((origin, end) -> union.merge(origin, end, ChainEnd::computeUnion));
        return new SalvagedExpiry(policyId, lastExpiredId, earlierPolicyIds, union, forkIds);
    }

    /** Returns the position in {@code row} of {@link Table#RETENTION}, or 0 if that row is absent. */
    public static int readPosition(KeyValueStore store, int roomNumber, int row) {
        byte[] value = store.get(Table.RETENTION.createKey(roomNumber, row));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    /** Adds the hidden prefix of the log in {@code source} to the room's expiry there, and stores the result in {@code target}. */
    static void salvageExpiry(
            KeyValueStore source,
            int roomNumber,
            ReadableRows rows,
            IntFunction<@Nullable ServerCertificate> originFinder,
            KeyValueStore target,
            RoomId roomId) {
        int endPosition = readPosition(source, roomNumber, EXPIRED_END_ROW);
        if (endPosition == 0) {
            return;
        }
        SalvagedExpiry earlier = findExpiry(source, roomId);
        int policyPosition = readPosition(source, roomNumber, POLICY_POSITION_ROW);
        EventId policyId = EventId.ZERO;
        EventId lastExpiredId = EventId.ZERO;
        List<EventId> earlierPolicyIds = new ArrayList<>();
        Map<ServerKey, ChainEnd> chainEnds = new LinkedHashMap<>();
        boolean isEarlierEndWaiting = earlier != null && !earlier.lastExpiredId.equals(EventId.ZERO);
        for (int position = rows.findNextPosition(0); position >= 0; position = rows.findNextPosition(position + 1)) {
            StoredEvent row = requireNonNull(rows.findRow(position));
            if (position == policyPosition) {
                policyId = row.getId();
            } else if (row.isState() && row.getType().equals(POLICY_TYPE)) {
                earlierPolicyIds.add(row.getId());
            }
            isEarlierEndWaiting = isEarlierEndWaiting
                    && !requireNonNull(earlier).lastExpiredId.equals(row.getId());
            if (position < endPosition) {
                lastExpiredId = row.getId();
                ServerCertificate origin = originFinder.apply(row.getOriginIndex());
                if (origin != null) {
                    chainEnds.merge(
                            origin.key(), new ChainEnd(row.getSequence(), row.getTimestamp()), ChainEnd::computeUnion);
                }
            }
        }
        SalvagedExpiry expiry = new SalvagedExpiry(
                policyId, lastExpiredId, earlierPolicyIds, chainEnds, earlier == null ? List.of() : earlier.forkIds);
        if (earlier != null) {
            expiry = isEarlierEndWaiting ? earlier.addChainEnds(chainEnds) : expiry.addChainEnds(earlier.chainEnds);
        }
        expiry.storeExpiry(target, roomId);
    }

    static byte[] createKey(RoomId roomId) {
        ByteWriter key = Table.SALVAGED_EXPIRIES.startKey();
        roomId.write(key);
        return key.toByteArray();
    }
}

package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * A row of {@link Table#ARRIVAL_TIMES} of a replaced store. It names events by ID, because an import assigns new positions.
 *
 * @param tipIds these events and their ancestors had arrived by then
 * @param ageMillis the running time from then until the store was replaced
 */
public record SalvagedArrival(List<EventId> tipIds, long ageMillis) {
    private static final int MAX_TIP_COUNT = 64;

    /** Two salvaged ages differ by at least the lower one divided by this, so a room has under 1,500 of them. */
    private static final int AGE_RESOLUTION = 64;

    /** Returns the room's arrivals, the oldest first. */
    public static List<SalvagedArrival> listArrivals(KeyValueStore store, RoomId roomId) {
        byte[] value = store.get(createKey(roomId));
        return value == null
                ? List.of()
                : new ByteReader(value)
                        .readList(
                                Integer.MAX_VALUE,
                                "arrival count",
                                in -> new SalvagedArrival(
                                        in.readList(MAX_TIP_COUNT, "tip count", EventId::read), in.readLong()));
    }

    public static void deleteArrivals(KeyValueStore store, RoomId roomId) {
        store.delete(createKey(roomId));
    }

    static void salvageArrivals(
            KeyValueStore source, int roomNumber, ReadableRows rows, KeyValueStore target, RoomId roomId) {
        List<SalvagedArrival> arrivals = new ArrayList<>();
        BitSet tipPositions = new BitSet();
        int position = rows.findNextPosition(0);
        for (var mark : readAgesByLength(source, roomNumber).entrySet()) {
            for (; position >= 0 && position < mark.getKey(); position = rows.findNextPosition(position + 1)) {
                tipPositions.set(position);
                Arrays.stream(requireNonNull(rows.findRow(position)).getParentPositions())
                        .forEach(tipPositions::clear);
            }
            arrivals.add(new SalvagedArrival(
                    IntStream.iterate(
                                    tipPositions.length() - 1,
                                    tip -> tip >= 0,
                                    tip -> tipPositions.previousSetBit(tip - 1))
                            .limit(MAX_TIP_COUNT)
                            .mapToObj(tip -> requireNonNull(rows.findRow(tip)).getId())
                            .toList(),
                    mark.getValue()));
        }
        // The arrivals of an earlier replaced store, whose events are still waiting, take precedence.
        if (!arrivals.isEmpty() && source.get(createKey(roomId)) == null) {
            target.put(
                    createKey(roomId),
                    new ByteWriter()
                            .writeList(
                                    arrivals,
                                    (arrival, out) -> out.writeList(arrival.tipIds, EventId::write)
                                            .writeLong(arrival.ageMillis))
                            .toByteArray());
        }
    }

    /** If the clock's row is destroyed or outdated, the newest mark substitutes for it. */
    private static NavigableMap<Integer, Long> readAgesByLength(KeyValueStore source, int roomNumber) {
        byte[] clock = source.get(Table.RUNNING_TIME.createKey());
        long[] runningMillis = {clock == null ? Long.MIN_VALUE : ByteReader.getLong(clock, 0)};
        NavigableMap<Integer, Long> agesByLength = new TreeMap<>();
        source.scanBackward(
                Table.ARRIVAL_TIMES.createKey(roomNumber),
                Table.ARRIVAL_TIMES.createKey(roomNumber + 1),
                (key, value) -> {
                    long startMillis = ByteReader.getLong(value, 0);
                    runningMillis[0] = Math.max(runningMillis[0], startMillis);
                    long ageMillis = runningMillis[0] - startMillis;
                    long laterAgeMillis = agesByLength.isEmpty()
                            ? -1
                            : agesByLength.firstEntry().getValue();
                    if (ageMillis > laterAgeMillis + laterAgeMillis / AGE_RESOLUTION) {
                        agesByLength.put(Table.getKeyPart(key, 1), ageMillis);
                    }
                    return true;
                });
        return agesByLength;
    }

    /** Extends the key of the room's {@link SalvagedExpiry}. */
    private static byte[] createKey(RoomId roomId) {
        return new ByteWriter()
                .writeBytes(SalvagedExpiry.createKey(roomId))
                .writeByte(0)
                .toByteArray();
    }
}

package org.dunmore.weft.federation.mailbox;

import java.util.SortedMap;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of the record under a server's own name. An origin repeats its retained payloads whenever its epoch changes.
 * An empty body gives all origins the record's version as their epoch.
 *
 * @param defaultEpoch that of each origin without an entry in {@code epochsByOrigin}
 */
record LossNotice(long defaultEpoch, SortedMap<String, Long> epochsByOrigin) {
    /** Keeps the record small. A further origin gets a notice for all. */
    private static final int MAX_ORIGIN_COUNT = 256;

    /** A malformed body counts as an empty one. */
    static LossNotice fromRecord(@Nullable DeviceRecord record) {
        if (record == null) {
            return new LossNotice(0, new TreeMap<>());
        }
        try {
            ByteReader reader = new ByteReader(record.readBody());
            if (reader.getRemaining() > 0) {
                LossNotice notice = new LossNotice(reader.readVarlong(), new TreeMap<>());
                while (reader.getRemaining() > 0 && notice.epochsByOrigin.size() < MAX_ORIGIN_COUNT) {
                    notice.epochsByOrigin.put(reader.readString(Identifiers.MAX_BYTES, "origin"), reader.readVarlong());
                }
                return notice;
            }
        } catch (MalformedDataException _) {
            // Falls through to the notice for all origins.
        }
        return new LossNotice(record.version(), new TreeMap<>());
    }

    long getEpoch(String origin) {
        return epochsByOrigin.getOrDefault(origin, defaultEpoch);
    }

    /** Returns the body of a record that gives {@code origins} the new {@code epoch}. */
    byte[] encodeWithOrigins(Iterable<String> origins, long epoch) {
        SortedMap<String, Long> epochs = new TreeMap<>(epochsByOrigin);
        origins.forEach(origin -> epochs.put(origin, epoch));
        if (epochs.size() > MAX_ORIGIN_COUNT) {
            return new byte[0];
        }
        ByteWriter writer = new ByteWriter().writeVarint(defaultEpoch);
        epochs.forEach((origin, value) -> writer.writeString(origin).writeVarint(value));
        return writer.toByteArray();
    }
}

package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.PackedBody;
import org.jspecify.annotations.Nullable;

/**
 * Events in topological order, with references in place of hashes. A reference below {@code externalIds.size()} is an
 * index into that list; a higher one counts on into {@code entries}, and names an earlier entry.
 *
 * @param certificates the encoded certificate of each origin whose chain starts in this pack
 * @param textBlock null unless the pack was decoded
 */
public record Pack(
        List<EventId> externalIds,
        List<Entry> entries,
        List<byte[]> certificates,
        @Nullable TextBlock textBlock) {
    public static final int MAX_EVENTS = 8192;

    /** The limit on the sum of {@link Entry#getWeight()}, which does not depend on how a relay encodes the events. */
    public static final int MAX_WEIGHT = 6 << 20;

    /** The limit on events that the pack does not cite, beyond one for each origin. */
    public static final int MAX_FORK_TIPS = 64;

    /**
     * One event.
     *
     * @param format see {@link Event#format()}
     * @param references all cited events; if {@code sequence} is above 1, the first is {@code previous}
     */
    public record Entry(
            int format,
            ServerKey origin,
            int sequence,
            int[] references,
            long timestamp,
            PackedBody packedBody,
            byte @Nullable [] signature) {
        /** Creates an entry of {@link Event#CURRENT_FORMAT}. */
        public Entry(
                ServerKey origin,
                int sequence,
                int[] references,
                long timestamp,
                EventBody body,
                byte @Nullable [] signature) {
            this(Event.CURRENT_FORMAT, origin, sequence, references, timestamp, PackedBody.fromBody(body), signature);
        }

        public int getWeight() {
            return computeWeight(sequence, references.length, packedBody);
        }

        /** Returns an upper bound on the bytes that an event adds to an uncompressed pack. */
        static int computeWeight(int sequence, int referenceCount, PackedBody body) {
            String stateKey = body.stateKey();
            return 160
                    + (sequence == 1 ? ServerCertificate.MAX_BYTES : 0)
                    + 36 * referenceCount
                    + body.sender().userId().length()
                    + 3 * (body.type().length() + (stateKey == null ? 0 : stateKey.length()))
                    + body.getContentLength();
        }
    }

    /**
     * The {@link Compression} block that ends an encoded pack. Each entry's text offset refers to its decompressed form.
     *
     * @param packBytes the pack in its ordinary form, however it arrived
     * @param offset where the block starts in {@code packBytes}
     * @param textBytes the length of the decompressed form
     * @param decodingCost about the microseconds that it took to bring the pack into that form
     */
    public record TextBlock(byte[] packBytes, int offset, int textBytes, int decodingCost) {
        int getEncodedLength() {
            return packBytes.length - offset;
        }

        byte[] copyEncoded() {
            return Arrays.copyOfRange(packBytes, offset, packBytes.length);
        }
    }

    public Pack(List<EventId> externalIds, List<Entry> entries, List<byte[]> certificates) {
        this(externalIds, entries, certificates, null);
    }

    /** Returns whether the last entry of each chain carries a signature, valid or not. */
    public boolean hasCoveringSignatures() {
        BitSet extended = new BitSet();
        entries.stream().filter(entry -> entry.sequence() > 1).forEach(entry -> extended.set(entry.references()[0]));
        return IntStream.range(0, entries.size())
                .allMatch(index -> extended.get(externalIds.size() + index)
                        || entries.get(index).signature() != null);
    }

    /** Creates a pack from hashed events in topological order. {@code signatures} may lack any of them. */
    public static Pack fromEvents(List<Event> events, Map<EventId, byte[]> signatures, List<byte[]> certificates) {
        Set<EventId> ids = new LinkedHashSet<>();
        events.forEach(event -> ids.addAll(event.getCitedIds()));
        events.forEach(event -> ids.remove(event.id()));
        List<EventId> externalIds = List.copyOf(ids);
        Map<EventId, Integer> references = new HashMap<>();
        externalIds.forEach(id -> references.put(id, references.size()));
        List<Entry> entries = new ArrayList<>();
        for (Event event : events) {
            int[] cited = event.getCitedIds().stream()
                    .mapToInt(id -> requireNonNull(references.get(id)))
                    .toArray();
            references.put(event.id(), externalIds.size() + entries.size());
            entries.add(new Entry(
                    event.format(),
                    event.origin(),
                    event.sequence(),
                    cited,
                    event.timestamp(),
                    PackedBody.fromBody(event.body()),
                    signatures.get(event.id())));
        }
        return new Pack(externalIds, entries, certificates);
    }
}

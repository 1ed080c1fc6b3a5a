package org.dunmore.weft.federation.media;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.LogSalvage;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/** Keeps the verifications of a replaced store's citations, which no member repeats for a server that has left or is cut off. */
public final class CitationSalvage {
    private record VerifiedCitation(MediaId mediaId, int position) {}

    private final Map<Integer, List<VerifiedCitation>> citationsByRoomNumber = new HashMap<>();

    public CitationSalvage(KeyValueStore source) {
        source.scanPrefix(Table.MEDIA_CITATIONS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            MediaId mediaId = MediaId.read(reader);
            return !Arrays.equals(value, CitationIndex.VERIFIED)
                    || citationsByRoomNumber
                            .computeIfAbsent(reader.readInt(), _ -> new ArrayList<>())
                            .add(new VerifiedCitation(mediaId, reader.readInt()));
        });
    }

    /** Writes the room's rows of {@link Table#SALVAGED_CITATIONS}. {@code holder} is the room in {@code target}, if any. */
    public void salvageCitations(LogSalvage log, @Nullable Room holder, KeyValueStore target) {
        citationsByRoomNumber.getOrDefault(log.getRoomNumber(), List.of()).stream()
                .sorted(Comparator.comparingInt(VerifiedCitation::position))
                .forEach(citation -> {
                    EventId eventId = log.getId(citation.position);
                    int heldPosition = holder == null ? -1 : holder.findPosition(eventId);
                    boolean isVerified = holder != null
                            && heldPosition >= 0
                            && Arrays.equals(
                                    target.get(CitationIndex.createKey(
                                            citation.mediaId, holder.getNumber(), heldPosition)),
                                    CitationIndex.VERIFIED);
                    if (!isVerified && !eventId.equals(EventId.ZERO)) {
                        target.put(
                                CitationIndex.createEventKey(Table.SALVAGED_CITATIONS, citation.mediaId, eventId),
                                new byte[0]);
                        target.commitWritesIfLarge();
                    }
                });
    }
}

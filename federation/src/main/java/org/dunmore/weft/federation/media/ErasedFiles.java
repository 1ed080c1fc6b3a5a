package org.dunmore.weft.federation.media;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage.Reference;

/** Finds the files that one store of a stopped server cites only because it lacks the erasures of another. */
public final class ErasedFiles {
    /** A file with this many citations is not examined, and does not count as erased. */
    private static final int MAX_CITATION_COUNT = 4096;

    private ErasedFiles() {}

    /**
     * Returns those of {@code ids} that {@code source} cites only by events that {@code targetRooms} hold as erased. One
     * without a citation counts if {@code target} records its erasure.
     */
    public static List<MediaId> listErasedIds(
            List<MediaId> ids,
            KeyValueStore source,
            Supplier<RoomRegistry> sourceRooms,
            KeyValueStore target,
            Supplier<RoomRegistry> targetRooms) {
        // Only one registry at a time takes heap.
        Map<MediaId, List<Reference>> referencesById =
                ids.isEmpty() ? Map.of() : readReferences(ids, new CitationIndex(source, sourceRooms.get()), target);
        if (referencesById.isEmpty()) {
            return List.of();
        }
        RoomRegistry rooms = targetRooms.get();
        return referencesById.entrySet().stream()
                .filter(entry -> entry.getValue().stream().allMatch(reference -> isErased(reference, rooms)))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Map<MediaId, List<Reference>> readReferences(
            List<MediaId> ids, CitationIndex index, KeyValueStore target) {
        Map<MediaId, List<Reference>> referencesById = new HashMap<>();
        for (MediaId id : ids) {
            List<Citation> citations = index.listCitationsAfter(id, null, MAX_CITATION_COUNT);
            if (citations.isEmpty() ? UncitedFiles.isErased(target, id) : citations.size() < MAX_CITATION_COUNT) {
                referencesById.put(
                        id, citations.stream().map(Citation::toReference).toList());
            }
        }
        return referencesById;
    }

    private static boolean isErased(Reference reference, RoomRegistry rooms) {
        Room room = rooms.findRoom(reference.roomId());
        if (room == null) {
            return false;
        }
        int position = room.findPosition(reference.eventId());
        return position >= 0 && room.getEvent(position).getErasure() != null;
    }
}

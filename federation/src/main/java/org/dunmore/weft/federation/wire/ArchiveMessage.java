package org.dunmore.weft.federation.wire;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;

/** A message about evicted history. Each request has one {@link Result}. docs/spec/archive.md defines them. */
public sealed interface ArchiveMessage {
    String FEATURE = "archive";

    /** The limit on the names or IDs in one request. */
    int MAX_LIST_LENGTH = 256;

    /** Asks an archive to store a chunk durably. */
    record StoreChunk(byte[] name, byte[] ciphertext) implements ArchiveMessage {}

    /** Asks an archive for a chunk. The payload is its ciphertext. */
    record FetchChunk(byte[] name) implements ArchiveMessage {}

    /** Asks an archive which chunks it holds. The payload has a {@code bool} for each. */
    record CheckChunks(List<byte[]> names) implements ArchiveMessage {}

    /** Asks a member of a room for contents. The payload has {@code bytes} for a prefix of the IDs, empty where it lacks one. */
    record FetchContents(RoomId roomId, List<EventId> eventIds) implements ArchiveMessage {}

    /** The payload is empty unless the outcome is {@link Outcome#OK}. */
    record Result(Outcome outcome, byte[] payload) implements ArchiveMessage {
        public Result(Outcome outcome) {
            this(outcome, new byte[0]);
        }
    }

    /** The wire has the ordinal. An unknown one is read as {@link #UNAVAILABLE}. */
    enum Outcome {
        OK,
        MISSING,
        FORBIDDEN,
        FULL,
        UNAVAILABLE
    }
}

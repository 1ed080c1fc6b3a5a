package org.dunmore.weft.core.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Remnants;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The marker of the events of the {@link RepairPolicy}: the revocation's ID, one bit for each whitespace character after
 * the content's opening brace (docs/spec/resolution.md). Erasure keeps that whitespace but no new property, and a client can
 * neither copy nor write it, because the client API stores compact JSON.
 */
public final class RepairEvents {
    /** Identifies a repair to clients. No rule reads it. */
    public static final String LABEL = "org.dunmore.weft.repair";

    private static final int MARKER_LENGTH = EventId.BYTES * Byte.SIZE;
    private static final char ZERO_BIT = ' ';
    private static final char ONE_BIT = '\t';

    private final Room room;

    /** Each content is read once, because every evaluation of a redaction asks about the same events. */
    private final Map<StateEvent, Optional<EventId>> revocationIds = new HashMap<>();

    /** Maps an event that is no repair to an older one of its lineage, or to null, such that no repair is between them. */
    private final Map<StateEvent, @Nullable StateEvent> skipTargets = new HashMap<>();

    RepairEvents(Room room) {
        this.room = room;
    }

    /**
     * Returns an event with the sender and key of {@code revocation}, which replaces {@code current}. A content that
     * would be too large keeps only the marker and the properties that rules read.
     *
     * @param content its first property must be one that the remnant keeps
     */
    static EventBody createBody(StateEvent revocation, @Nullable StateEvent current, ObjectNode content) {
        content.putObject(LABEL)
                .put("revocation", revocation.getId().toString())
                .put("replaces", current == null ? "" : current.getId().toString());
        StringBuilder marker = new StringBuilder(MARKER_LENGTH);
        for (byte idByte : revocation.getId().toBytes()) {
            for (int shift = Byte.SIZE - 1; shift >= 0; shift--) {
                marker.append((idByte >> shift & 1) == 0 ? ZERO_BIT : ONE_BIT);
            }
        }
        String json = new String(Json.MAPPER.writeValueAsBytes(content), UTF_8);
        byte[] bytes = ("{" + marker + json.substring(1)).getBytes(UTF_8);
        return new EventBody(
                revocation.getSender(),
                revocation.getType(),
                revocation.getStateKey(),
                bytes.length <= EventBody.MAX_CONTENT_BYTES
                        ? bytes
                        : Remnants.computeRemnant(revocation.getType(), true, bytes));
    }

    /** Returns null unless {@code event} is a repair. Erasure does not change the result. */
    @Nullable
    EventId findRevocationId(StateEvent event) {
        return revocationIds.computeIfAbsent(event, this::readMarker).orElse(null);
    }

    /** Returns the revocation that {@code event} repairs, if that is in the lineage of {@code newest}, or null. */
    @Nullable
    StateEvent findRevocationInLineage(StateEvent event, @Nullable StateEvent newest) {
        EventId revocationId = findRevocationId(event);
        if (newest == null || revocationId == null) {
            return null;
        }
        int position = room.findPosition(revocationId);
        StateEvent revocation = newest.skipInLineage(other -> other.getPosition() > position);
        return revocation != null
                        && revocation.getPosition() == position
                        && revocation.getSender().equals(event.getSender())
                ? revocation
                : null;
    }

    /** Returns the repairs in the lineage of {@code newest} that have {@code ancestor} in their past, newest first. */
    Stream<StateEvent> streamRepairsAfter(@Nullable StateEvent newest, StateEvent ancestor) {
        return Stream.iterate(
                findRepairAfter(newest, ancestor),
                Objects::nonNull,
                repair -> findRepairAfter(repair.getReplacedEvent(), ancestor));
    }

    private @Nullable StateEvent findRepairAfter(@Nullable StateEvent newest, StateEvent ancestor) {
        List<StateEvent> path = new ArrayList<>();
        StateEvent event = newest;
        while (event != null && descendsFrom(event, ancestor) && findRevocationId(event) == null) {
            path.add(event);
            event = skipTargets.getOrDefault(event, event.getReplacedEvent());
        }
        for (StateEvent skipped : path) {
            skipTargets.put(skipped, event);
        }
        return event != null && descendsFrom(event, ancestor) ? event : null;
    }

    /** Returns whether the revocation that {@code repair} names is stored, and has {@code ancestor} in its past. */
    boolean hasRevocationAfter(StateEvent repair, StateEvent ancestor) {
        EventId revocationId = findRevocationId(repair);
        int position = revocationId == null ? -1 : room.findPosition(revocationId);
        StoredEvent revocation = position < 0 ? null : room.getEvent(position);
        return revocation != null
                && revocation.isAccepted()
                && room.getStateGraph().includesEvent(revocation.getFrontierBefore(), ancestor);
    }

    private boolean descendsFrom(StateEvent event, StateEvent ancestor) {
        return room.getStateGraph().includesEvent(event.getFrontierBefore(), ancestor);
    }

    private Optional<EventId> readMarker(StateEvent event) {
        EventBody body = room.getEvent(event.getPosition()).getBody();
        // Compact JSON has no tab, so a user's content is never parsed here.
        if (new String(body.content(), UTF_8).indexOf(ONE_BIT) < 0) {
            return Optional.empty();
        }
        byte[] remnant = body.eraseContent(null).content();
        if (remnant.length <= MARKER_LENGTH) {
            return Optional.empty();
        }
        byte[] idBytes = new byte[EventId.BYTES];
        for (int index = 0; index < MARKER_LENGTH; index++) {
            byte character = remnant[index + 1];
            if (character != ZERO_BIT && character != ONE_BIT) {
                return Optional.empty();
            }
            idBytes[index / Byte.SIZE] = (byte) (idBytes[index / Byte.SIZE] << 1 | (character == ONE_BIT ? 1 : 0));
        }
        return Optional.of(EventId.read(new ByteReader(idBytes))).filter(id -> !id.equals(EventId.ZERO));
    }
}

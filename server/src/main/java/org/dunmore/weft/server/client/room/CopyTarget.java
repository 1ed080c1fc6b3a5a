package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/** A replacement room. It separates the values that its users have set from the copies. */
final class CopyTarget {
    private static final int MAX_COPY_COUNT = 8;

    final WriteIndex index;
    final Room room;

    private final RoomRegistry rooms;

    CopyTarget(RoomRegistry rooms, WriteIndex index) {
        this.rooms = rooms;
        this.index = index;
        room = index.room;
    }

    /** A copy that this server may not revise counts as a user's value. */
    private boolean isUserWrite(StateWrite write) {
        CopyMark mark = write.findMark();
        return mark == null || !mark.isRevisable(rooms);
    }

    /** Returns the last value that a user has given to the key. A join counts as the invite that it accepts. */
    @Nullable
    StateWrite findUserWrite(String type, String stateKey) {
        return streamUserWrites(type, stateKey).findFirst().orElse(null);
    }

    /** Returns the users' writes in the lineage of the key, newest first. */
    Stream<StateWrite> streamUserWrites(String type, String stateKey) {
        RoomState state = room.getCurrentState();
        return Stream.iterate(
                        Optional.ofNullable(state.get(type, stateKey)),
                        Optional::isPresent,
                        event -> event.map(this::findPrevious))
                .map(event -> new StateWrite(room, StateWrite.findAdmission(event.orElseThrow())))
                .filter(write -> !state.isCanceled(write.event()) && isUserWrite(write));
    }

    private @Nullable StateEvent findPrevious(StateEvent event) {
        StateEvent admission = StateWrite.findAdmission(event);
        CopyMark mark = CopyMark.findMark(room, admission);
        StateEvent previous = admission.getReplacedEvent();
        // An erasure removes the mark of a redacted copy.
        while (previous != null
                && mark != null
                && mark.isUntouched()
                && new StateWrite(room, previous).getBody().erasure() != null) {
            previous = previous.getReplacedEvent();
        }
        return previous;
    }

    @Nullable
    StateWrite findUserLevel(LevelDocument.Entry entry) {
        return index.selectLevel(entry, this::isUserLevel);
    }

    Stream<StateWrite> streamUserLevels(LevelDocument.Entry entry) {
        return index.listWrites(entry).stream().filter(write -> isUserLevel(write) && index.isValid(write));
    }

    private boolean isUserLevel(StateWrite write) {
        return write.event().getReplacedEvent() != null && isUserWrite(write);
    }

    /** Returns the level with which the upgrade created the room. */
    @Nullable
    Long findInitialLevel(LevelDocument.Entry entry) {
        List<StateWrite> writes = index.listWrites(entry);
        return writes.isEmpty() || writes.getFirst().event().getReplacedEvent() != null
                ? null
                : writes.getFirst().level();
    }

    /** Returns the first events that name {@code original} and have its value, so that whoever follows one has seen that value. */
    Stream<StateWrite> streamCopies(StateWrite original) {
        return streamWritesOfKey(room, original.event())
                .filter(write -> write.isCopyOf(original) && hasValueOf(write, original))
                .limit(MAX_COPY_COUNT);
    }

    /** Compares only what a redaction keeps. */
    private boolean hasValueOf(StateWrite copy, StateWrite original) {
        LevelDocument.Entry entry = original.entry();
        if (entry != null) {
            return Objects.equals(
                    original.level(),
                    LevelDocument.readLevels(room, copy.event().getFrontierAfter())
                            .findLevel(entry));
        }
        return switch (original.event().getType()) {
            case EventTypes.MEMBER, EventTypes.SEAL ->
                copy.isBanOrSeal() == original.isBanOrSeal() && copy.admitsUser() == original.admitsUser();
            default -> Contents.redactContent(copy.getBody()).equals(Contents.redactContent(original.getBody()));
        };
    }

    /** Returns all events of {@code room} with the type and the state key of {@code event}, which can be of another room. */
    static Stream<StateWrite> streamWritesOfKey(Room room, StateEvent event) {
        return room.getStateGraph().listEventsOfKey(event.getType(), event.getStateKey()).stream()
                .map(listed -> new StateWrite(room, listed));
    }
}

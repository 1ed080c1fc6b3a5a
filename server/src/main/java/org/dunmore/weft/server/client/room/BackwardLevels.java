package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Computes the events that repeat the demotions in the target of {@code graph} in the old {@code room}, and that undo those. A kicked user
 * has the default level there. The old room's own rules then refuse or cancel what the user does with the former level.
 */
record BackwardLevels(Room room, UpgradeGraph graph) {
    private static final WriteIndex.Key LEVELS_KEY = new WriteIndex.Key(EventTypes.POWER_LEVELS, "");

    /** Returns the users above the default level of either room whose levels differ, or who are kicked from the replacement. */
    List<String> listUserIds() {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        PowerLevels newLevels = getReplacement().getCurrentState().getPowerLevels();
        return Stream.of(levels, newLevels)
                .flatMap(listing -> listing.listUsersAbove(listing.getDefaultUserLevel()).stream())
                .distinct()
                .filter(userId -> !levels.isCreator(userId) && !newLevels.isCreator(userId))
                .filter(userId ->
                        levels.getUserLevel(userId) != newLevels.getUserLevel(userId) || findKick(userId) != null)
                .toList();
    }

    /** Returns the event that the old room needs for {@code userId}, or null. It never exceeds the level from before these copies. */
    StateCopier.@Nullable Copy createCopy(String userId) {
        LevelDocument.Entry entry = new LevelDocument.Entry(LevelDocument.USERS, userId);
        List<StateWrite> copies = listCurrentCopies(entry);
        if (copies.stream().anyMatch(copy -> !BackwardBans.isOwnCopy(graph, copy))) {
            // The author held events of the replacement that this server lacks.
            return null;
        }
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        long level = levels.getUserLevel(userId);
        StateWrite kick = findKick(userId);
        StateWrite winner = graph.getMerger()
                .mergeRegister(CopiedRegister.createForEntry(entry))
                .winner();
        if (kick != null && level > levels.getDefaultUserLevel()) {
            return createCopy(entry, levels.getDefaultUserLevel(), kick, false);
        }
        if (winner == null || kick != null) {
            return null;
        }
        if (winner.getPermissiveness() < level) {
            // An upgrade by hand can omit any user from the first levels.
            return winner.room().equals(getReplacement()) && winner.event().getReplacedEvent() != null
                    ? createCopy(entry, winner.getPermissiveness(), winner, false)
                    : null;
        }
        long restoredLevel = copies.isEmpty()
                ? level
                : Math.min(
                        winner.getPermissiveness(),
                        readLevel(copies.getLast().event().getFrontierBefore(), entry));
        return restoredLevel > level ? createCopy(entry, restoredLevel, winner, true) : null;
    }

    /** Returns the kick by a user of the replacement that is in force there, or null. */
    private @Nullable StateWrite findKick(String userId) {
        StateEvent member = getReplacement().getCurrentState().get(EventTypes.MEMBER, userId);
        StateWrite write = member == null ? null : new StateWrite(getReplacement(), member);
        return write != null
                        && write.isKick()
                        && write.findMark() == null
                        && !graph.getMerger().isRevoked(write)
                ? write
                : null;
    }

    /** Returns the newest changes of {@code entry}, newest first, as far as they are copies from this replacement. */
    private List<StateWrite> listCurrentCopies(LevelDocument.Entry entry) {
        WriteIndex index = graph.getIndex(room);
        int firstIndex = index.streamEvents(LEVELS_KEY)
                .filter(write -> index.isMarked(write) || write.isErased())
                .mapToInt(copy -> copy.event().getIndex())
                .min()
                .orElse(Integer.MAX_VALUE);
        return index.streamEvents(LEVELS_KEY)
                .takeWhile(write -> write.event().getIndex() >= firstIndex)
                .filter(write -> !room.getCurrentState().isCanceled(write.event())
                        && readLevel(write.event().getFrontierBefore(), entry)
                                != readLevel(write.event().getFrontierAfter(), entry))
                .map(write -> write.selectEntry(entry))
                .takeWhile(write -> {
                    CopyMark mark = write.findMark();
                    return mark == null
                            ? index.isErasedBackwardCopy(write)
                            : mark.isBackwardFrom(getReplacement().getId()::equals);
                })
                .toList();
    }

    private long readLevel(int frontier, LevelDocument.Entry entry) {
        return room.getState(frontier).getPowerLevels().getUserLevel(entry.name());
    }

    private StateCopier.Copy createCopy(
            LevelDocument.Entry entry, long level, StateWrite original, boolean isReversal) {
        ObjectNode content = LevelDocument.readNumericContent(room, room.getCurrentState());
        LevelDocument.setEntry(content, entry, level);
        CopyMark mark = BackwardBans.createMark(
                original, room.getCurrentState().get(EventTypes.POWER_LEVELS, ""), graph.getIndex(getReplacement()));
        return new StateCopier.Copy(
                EventTypes.POWER_LEVELS,
                "",
                LevelDocument.encodeChange(room, content.set(CopyMark.PROPERTY, mark.json())),
                original.event().getId(),
                original.event().getSender(),
                isReversal);
    }

    private Room getReplacement() {
        return graph.getTarget().room();
    }
}

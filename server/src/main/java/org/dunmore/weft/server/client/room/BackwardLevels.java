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

    /** Returns the entry {@code users_default} if it differs between the rooms. */
    List<LevelDocument.Entry> listDefaultEntries() {
        return room.getCurrentState().getPowerLevels().getDefaultUserLevel()
                        == getReplacement().getCurrentState().getPowerLevels().getDefaultUserLevel()
                ? List.of()
                : List.of(StateWrite.USERS_DEFAULT);
    }

    /** Returns the entries of the users above 0 or the default level in either room whose levels differ, or who are kicked from the replacement. */
    List<LevelDocument.Entry> listUserEntries() {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        PowerLevels newLevels = getReplacement().getCurrentState().getPowerLevels();
        return Stream.of(levels, newLevels)
                .flatMap(listing -> listing.listUsersAbove(Long.MIN_VALUE).stream())
                .distinct()
                .filter(userId -> !levels.isCreator(userId) && !newLevels.isCreator(userId))
                .filter(userId -> Stream.of(levels, newLevels)
                        .anyMatch(listing -> listing.getUserLevel(userId) > Math.min(0, listing.getDefaultUserLevel())))
                .filter(userId ->
                        levels.getUserLevel(userId) != newLevels.getUserLevel(userId) || findKick(userId) != null)
                .map(userId -> new LevelDocument.Entry(LevelDocument.USERS, userId))
                .toList();
    }

    /** Returns the event that the old room needs for {@code entry}, or null. It never exceeds the level from before these copies. */
    StateCopier.@Nullable Copy createCopy(LevelDocument.Entry entry) {
        List<StateWrite> copies = listCurrentCopies(entry);
        if (copies.stream().anyMatch(copy -> !BackwardBans.isOwnCopy(graph, copy))) {
            // The author held events of the replacement that this server lacks.
            return null;
        }
        long defaultLevel = room.getCurrentState().getPowerLevels().getDefaultUserLevel();
        long level = readLevel(room.getCurrentFrontier(), entry);
        StateWrite kick = isDefault(entry) ? null : findKick(entry.name());
        if (kick != null) {
            return level > defaultLevel ? createCopy(entry, defaultLevel, kick, false) : null;
        }
        StateWrite winner = graph.getMerger()
                .mergeRegister(CopiedRegister.createForEntry(entry))
                .winner();
        if (winner == null && !isDefault(entry)) {
            return null;
        }
        long mergedLevel = winner == null ? LevelDocument.getDefaultLevel(entry) : getWrittenLevel(winner, entry);
        if (mergedLevel < level) {
            // An upgrade by hand can omit any user from the first levels.
            return winner != null
                            && winner.room().equals(getReplacement())
                            && winner.event().getReplacedEvent() != null
                    ? createCopy(entry, mergedLevel, winner, false)
                    : null;
        }
        long restoredLevel = copies.isEmpty()
                ? level
                : Math.min(mergedLevel, readLevel(copies.getLast().event().getFrontierBefore(), entry));
        StateWrite original = winner != null
                ? winner
                : new StateWrite(
                        getReplacement(), getReplacement().getStateGraph().getEvent(0));
        return restoredLevel > level ? createCopy(entry, restoredLevel, original, true) : null;
    }

    /** A user whose entry {@code write} removes also follows a later lowering of the default level. */
    private long getWrittenLevel(StateWrite write, LevelDocument.Entry entry) {
        return write.level() != null || isDefault(entry)
                ? write.getPermissiveness()
                : Math.min(
                        write.getPermissiveness(),
                        getReplacement().getCurrentState().getPowerLevels().getDefaultUserLevel());
    }

    private static boolean isDefault(LevelDocument.Entry entry) {
        return entry.equals(StateWrite.USERS_DEFAULT);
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
        PowerLevels levels = room.getState(frontier).getPowerLevels();
        return isDefault(entry) ? levels.getDefaultUserLevel() : levels.getUserLevel(entry.name());
    }

    private StateCopier.Copy createCopy(
            LevelDocument.Entry entry, long level, StateWrite original, boolean isReversal) {
        ObjectNode content = LevelDocument.readNumericContent(room, room.getCurrentState());
        LevelDocument.setEntry(content, entry, level);
        if (isDefault(entry) && !isReversal) {
            addCreatorEntries(content);
        }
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

    /** The replacement's creators keep their level in the old room, because the upgrader writes its copies and exclusions. */
    private void addCreatorEntries(ObjectNode content) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        getReplacement().getCurrentState().getPowerLevels().listUsersAbove(PowerLevels.INFINITE - 1).stream()
                .filter(userId -> !levels.listsUser(userId))
                .forEach(userId -> LevelDocument.setEntry(
                        content, new LevelDocument.Entry(LevelDocument.USERS, userId), levels.getDefaultUserLevel()));
    }

    private Room getReplacement() {
        return graph.getTarget().room();
    }
}

package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.LostChanges;
import org.jspecify.annotations.Nullable;

/** Collects the changes that hold in their own room, and that a replacement refuses or a concurrent change of another room overrides or revokes. */
final class LostWrites {
    private final UpgradeGraph graph;
    private final Room target;
    private final Predicate<StateWrite> filter;
    private final Map<StateWrite, List<String>> descriptionsByWrite = new LinkedHashMap<>();

    /** Only the writes that match {@code filter} are examined. */
    LostWrites(UpgradeGraph graph, Predicate<StateWrite> filter) {
        this.graph = graph;
        this.filter = filter;
        target = graph.getTarget().room();
    }

    void examineKey(WriteIndex.Key key) {
        for (WriteIndex index : graph.listIndexes()) {
            StateEvent event = index.room.getCurrentState().get(key.type(), key.stateKey());
            if (event == null || StateWrite.isOwnMembership(event)) {
                continue;
            }
            StateWrite write = new StateWrite(index.room, event);
            if (isCandidate(write) && index.concernsSuccessor(write) && isLost(selectRegister(write), write)) {
                addDescription(write, describeWrite(event));
            }
        }
    }

    void examineEntry(LevelDocument.Entry entry) {
        CopiedRegister register = CopiedRegister.createForEntry(entry);
        graph.listIndexes().stream()
                .flatMap(index -> EntryMerger.listRoomHeads(index, register, _ -> true).stream())
                .filter(write -> isCandidate(write)
                        && Objects.equals(
                                write.level(),
                                write.room()
                                        .getCurrentState()
                                        .getPowerLevels()
                                        .findEntryLevel(entry.section(), entry.name()))
                        && isLost(register, write))
                .forEach(write -> addDescription(
                        new StateWrite(write.room(), write.event()),
                        LostChanges.describeEntry(entry.name(), write.level())));
    }

    /** {@code eventIndex} is that of a state event of the target. */
    void examineRevokedEvent(int eventIndex, RevokedWrites revocations) {
        StateWrite event = new StateWrite(target, target.getStateGraph().getEvent(eventIndex));
        if (!filter.test(event)) {
            return;
        }
        for (StateWrite write : revocations.listRevokedWrites(eventIndex)) {
            LevelDocument.Entry entry = write.entry();
            addDescription(
                    event,
                    entry == null
                            ? describeWrite(write.event())
                            : LostChanges.describeEntry(entry.name(), write.level()));
        }
    }

    private @Nullable String describeWrite(StateEvent event) {
        return event.getType().equals(EventTypes.MEMBER)
                ? new LostChanges(target).describeLostMembership(event)
                : LostChanges.describeSetting(event);
    }

    List<LostChangeNotifier.Loss> listLosses(Room room) {
        return descriptionsByWrite.entrySet().stream()
                .filter(loss -> loss.getKey().room().equals(room))
                .map(loss -> createLoss(loss.getKey(), loss.getValue()))
                .toList();
    }

    private LostChangeNotifier.Loss createLoss(StateWrite write, List<String> descriptions) {
        StateEvent event = write.event();
        String change = event.getType().equals(EventTypes.POWER_LEVELS)
                ? LostChanges.describeEntries(descriptions)
                : descriptions.getFirst();
        return new LostChangeNotifier.Loss(
                event,
                "Your " + change
                        + (write.room().equals(target)
                                ? " was canceled: a change in the room that this one replaces removed the right to it."
                                : " does not apply in the room that replaces it: another change forbids or overrides it."));
    }

    private void addDescription(StateWrite write, @Nullable String description) {
        // A step that has exhausted its budget is repeated.
        if (description != null
                && !descriptionsByWrite.getOrDefault(write, List.of()).contains(description)) {
            descriptionsByWrite.computeIfAbsent(write, _ -> new ArrayList<>()).add(description);
        }
    }

    private boolean isCandidate(StateWrite write) {
        return !write.room().equals(target)
                && filter.test(write)
                && !new CopyTarget(graph, target).inheritsWrite(write);
    }

    private static CopiedRegister selectRegister(StateWrite write) {
        WriteIndex.Key key = new WriteIndex.Key(write.event());
        if (!key.type().equals(EventTypes.MEMBER)) {
            return CopiedRegister.createForKey(key);
        }
        return Stream.of(CopiedRegister.Kind.BAN, CopiedRegister.Kind.PRESENCE)
                .map(kind -> new CopiedRegister(kind, key, null))
                .filter(register -> register.isWrittenBy(write))
                .findFirst()
                .orElseGet(() -> new CopiedRegister(CopiedRegister.Kind.INVITATION, key, null));
    }

    private boolean isLost(CopiedRegister register, StateWrite write) {
        EntryMerger merger = graph.getMerger();
        StateWrite winner = merger.mergeRegister(register).winner();
        return (winner == null || !hasSameValue(register, winner, write)) && !merger.isSuperseded(register, write);
    }

    private static boolean hasSameValue(CopiedRegister register, StateWrite first, StateWrite second) {
        return register.kind() == CopiedRegister.Kind.SETTING
                ? Contents.parseContent(first.getBody()).equals(Contents.parseContent(second.getBody()))
                : register.getValue(first) == register.getValue(second);
    }
}

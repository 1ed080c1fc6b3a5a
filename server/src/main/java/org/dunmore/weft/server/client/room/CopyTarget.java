package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;

/** A replacement room, whose users' decisions can refuse the changes of earlier rooms. */
final class CopyTarget {
    private static final int MAX_COPY_COUNT = 8;

    final Room room;

    private final UpgradeGraph graph;
    private final WriteIndex index;

    CopyTarget(UpgradeGraph graph, Room room) {
        this.graph = graph;
        this.room = room;
        index = graph.getIndex(room);
    }

    /** Returns the users' writes of the key, newest first. A join counts as the invite that it accepts. */
    Stream<StateWrite> streamUserWrites(String type, String stateKey) {
        return index.streamWrites(new WriteIndex.Key(type, stateKey), _ -> true)
                .filter(write -> !write.isProfileChange())
                .map(write -> new StateWrite(room, StateWrite.findAdmission(write.event())))
                .filter(write -> !index.isCopy(write));
    }

    Stream<StateWrite> streamUserLevels(LevelDocument.Entry entry) {
        return index.streamLevelWrites(entry, _ -> true);
    }

    List<StateWrite> listLevelHeads(LevelDocument.Entry entry, Predicate<StateWrite> filter) {
        return EntryMerger.listRoomHeads(index, CopiedRegister.createForEntry(entry), filter);
    }

    /** Returns the writes of {@code entry} that are valid in {@code state}, and canceled now. It is empty for a version without registers. */
    Stream<StateWrite> streamCanceledLevels(LevelDocument.Entry entry, RoomState state) {
        return LevelDocument.storesDeltas(room)
                ? state.streamValidWrites(entry.section(), entry.name())
                        .map(write -> new StateWrite(room, write.winner(), entry, write.level()))
                        .filter(write -> !index.isValid(write))
                : Stream.empty();
    }

    /** Returns whether {@code state} is public, also without the join rules that follow this room's own upgrade. */
    boolean isPublicForSuccessors(RoomState state) {
        RoomState earlier = state;
        while (earlier.getJoinRule().equals("public")) {
            StateEvent rule = Objects.requireNonNull(earlier.get(EventTypes.JOIN_RULES, ""));
            if (index.concernsSuccessor(new StateWrite(room, rule))) {
                return true;
            }
            earlier = room.getState(rule.getFrontierBefore());
        }
        return false;
    }

    boolean isCopy(StateWrite write) {
        return index.isCopy(write);
    }

    boolean isValid(StateWrite write) {
        return index.isValid(write);
    }

    /** Returns whether the state from which this room was created had {@code write}, or a copy of it. */
    boolean inheritsWrite(StateWrite write) {
        return inheritsEvent(write, earlier -> earlier.streamCopies(write));
    }

    /** Like {@link #inheritsWrite}, but a receipt counts as a copy. An earlier room has then judged {@code write} for this one too. */
    boolean inheritsVerdict(StateWrite write) {
        return inheritsEvent(
                write,
                earlier -> Stream.concat(earlier.streamCopies(write), earlier.listFirstReceipts(write).stream()));
    }

    private boolean inheritsEvent(StateWrite write, Function<CopyTarget, Stream<StateWrite>> copyFinder) {
        UpgradeGraph.Node node = graph.getNode(room);
        Room predecessor = node.predecessor();
        if (predecessor == null || predecessor.equals(write.room())) {
            return predecessor != null && write.isIncludedIn(node.predecessorFrontier());
        }
        CopyTarget earlier = new CopyTarget(graph, predecessor);
        return earlier.inheritsEvent(write, copyFinder)
                || copyFinder.apply(earlier).anyMatch(copy -> copy.isIncludedIn(node.predecessorFrontier()));
    }

    /** Returns the receipts that cover {@code original}, and follow no other one that does. */
    List<StateWrite> listFirstReceipts(StateWrite original) {
        WriteIndex.Key key = new WriteIndex.Key(original.event()).createChangeReceiptKey();
        List<StateWrite> receipts = new ArrayList<>();
        for (StateEvent event : room.getStateGraph().listEventsOfKey(key.type(), key.stateKey())) {
            StateWrite receipt = new StateWrite(room, event);
            CopyMark mark =
                    receipts.size() == MAX_COPY_COUNT || receipt.followsAny(receipts) ? null : receipt.findMark();
            if (mark != null && mark.coversWrite(original)) {
                receipts.add(receipt);
            }
        }
        return receipts;
    }

    /** Returns the first events whose marks cover {@code original}. Any sender can write a mark, so it must gain that sender nothing. */
    Stream<StateWrite> streamCopies(StateWrite original) {
        List<StateEvent> events = room.getStateGraph()
                .listEventsOfKey(original.event().getType(), original.event().getStateKey());
        return events.stream()
                .map(event -> new StateWrite(room, event))
                .filter(index::isMarked)
                .filter(copy -> {
                    CopyMark mark = copy.findMark();
                    return mark != null
                            && mark.coversWrite(original)
                            && (hasValueOf(copy, original) || copy.getSenderLevel() >= original.getSenderLevel());
                })
                .limit(MAX_COPY_COUNT);
    }

    /** Compares only what a redaction keeps. */
    private static boolean hasValueOf(StateWrite copy, StateWrite original) {
        LevelDocument.Entry entry = original.entry();
        if (entry != null) {
            return Objects.equals(original.level(), copy.selectEntry(entry).level());
        }
        return (original.event().getMembership() != Membership.NONE
                        || original.event().getType().equals(EventTypes.SEAL))
                ? (copy.isBanOrSeal() == original.isBanOrSeal() && copy.admitsUser() == original.admitsUser())
                : Contents.redactContent(copy.getBody()).equals(Contents.redactContent(original.getBody()));
    }
}

package org.dunmore.weft.server.client.upgrade;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RepairEvents;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.MergedLevels;

/** Collects the {@link LateChange}s of one replaced room for one replacement. It reads each state event once. */
final class LateChangeFinder {
    /** The changes that have no record of a decision yet, in the order of the log. */
    final Set<LateChange> undecidedChanges = new LinkedHashSet<>();

    final Room room;

    /** {@link StateGraph#EMPTY_FRONTIER} if a concurrent upgrade has created the replacement. */
    final int snapshotFrontier;

    private final UpgradeLinks links;
    private final String serverName;
    private final BitSet canceledIndexes = new BitSet();
    private int readCount;
    private int comparedFrontier = StateGraph.EMPTY_FRONTIER;

    LateChangeFinder(UpgradeLinks links, Room room, int snapshotFrontier, String serverName) {
        this.links = links;
        this.room = room;
        this.snapshotFrontier = snapshotFrontier;
        this.serverName = serverName;
    }

    CompletableFuture<Void> readNewEvents(ServerContext context) {
        StateGraph graph = room.getStateGraph();
        return SlicedLoop.runActions(
                        context,
                        (Iterable<Integer>) IntStream.range(readCount, graph.getCommittedEventCount())::iterator,
                        index -> {
                            readEvent(graph.getEvent(index));
                            readCount = index + 1;
                        })
                .thenCompose(_ -> SlicedLoop.runActions(context, listNewlyCanceled(), this::readCanceledEvent));
    }

    private void readEvent(StateEvent event) {
        StateWrite write = new StateWrite(room, event);
        if (write.isIncludedIn(snapshotFrontier) || StateWrite.isOwnMembership(event)) {
            return;
        }
        CopyMark mark = write.findMark();
        // The original of a copy in the room of a concurrent upgrade reaches the replacement from its own room.
        if (mark != null && (mark.isBackward() || snapshotFrontier == StateGraph.EMPTY_FRONTIER)) {
            return;
        }
        boolean isOwnChange = mark == null && Identifiers.isUserOfServer(event.getSender(), serverName);
        // A repetition, or a copy by an earlier release, also passes through later upgrades.
        if (mark != null || !links.followsUpgrade(room, event)) {
            for (StateWrite part : listWrites(write)) {
                LateChange.Kind kind = LateChange.classifyWrite(part);
                if (kind != LateChange.Kind.OTHER) {
                    undecidedChanges.add(new LateChange(part, kind, LateChange.Action.REPEAT));
                } else if (isOwnChange) {
                    undecidedChanges.add(new LateChange(part, kind, LateChange.Action.NOTIFY_SENDER));
                }
            }
        } else if (isOwnChange && !Contents.parseContent(write.getBody()).has(RepairEvents.LABEL)) {
            // Kicks and settings in a replaced room are its cleanup, but a ban there is probably meant for the
            // replacement.
            for (StateWrite part : listWrites(write)) {
                LateChange.Kind kind = LateChange.classifyWrite(part);
                if (kind == LateChange.Kind.BAN || kind == LateChange.Kind.SEAL || kind == LateChange.Kind.DEMOTION) {
                    undecidedChanges.add(new LateChange(part, kind, LateChange.Action.NOTIFY_SENDER));
                }
            }
        }
    }

    private List<StateEvent> listNewlyCanceled() {
        if (snapshotFrontier == StateGraph.EMPTY_FRONTIER || comparedFrontier == room.getCurrentFrontier()) {
            return List.of();
        }
        comparedFrontier = room.getCurrentFrontier();
        return room.getCurrentState().listNewlyCanceled(room.getState(snapshotFrontier));
    }

    private void readCanceledEvent(StateEvent event) {
        StateWrite write = new StateWrite(room, event);
        if (!canceledIndexes.get(event.getIndex())
                && write.isIncludedIn(snapshotFrontier)
                && !StateWrite.isOwnMembership(event)) {
            canceledIndexes.set(event.getIndex());
            listWrites(write)
                    .forEach(part -> undecidedChanges.add(
                            new LateChange(part, LateChange.classifyWrite(part), LateChange.Action.NOTIFY_MODERATORS)));
        }
    }

    /** A power levels event has one write for each entry that it changes. The room's first one has none. */
    private List<StateWrite> listWrites(StateWrite write) {
        StateEvent event = write.event();
        if (!MergedLevels.isLevelsKey(event.getType(), event.getStateKey())) {
            return SnapshotCopier.isCopiedByKey(write) ? List.of(write) : List.of();
        }
        return event.getReplacedEvent() == null
                ? List.of()
                : LevelDocument.readLevels(room, event.getFrontierBefore())
                        .listDifferences(LevelDocument.readLevels(room, event.getFrontierAfter()))
                        .stream()
                        .map(write::selectEntry)
                        .toList();
    }
}

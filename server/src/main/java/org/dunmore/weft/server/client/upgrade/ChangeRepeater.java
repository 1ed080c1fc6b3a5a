package org.dunmore.weft.server.client.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.room.ChangeNotices;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Decides each {@link LateChange} of one upgrade once: it repeats a local user's restriction or invite in the replacement, or sends a notice. */
final class ChangeRepeater {
    /** How long a repetition may be absent before the replacement's moderators get a notice. The sender's server may be down. */
    static final long REPETITION_TIMEOUT_MILLIS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(ChangeRepeater.class);

    private final UpgradeServices services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final Map<Room, LateChangeFinder> findersByRoom = new HashMap<>();
    private final Map<LateChange, Long> deadlinesByChange = new HashMap<>();

    /** Has a row for each decided change, by the IDs of its room, its event and the replacement, and by its subject. */
    private final ReplicatedTable decisions;

    ChangeRepeater(UpgradeServices services, UpgradeLinks links, ReplicatedTable decisions) {
        this.services = services;
        this.links = links;
        context = services.context();
        this.decisions = decisions;
    }

    /** Completes with false if a change still awaits its repetition or its timeout. */
    CompletableFuture<Boolean> decideChanges(Room room, Room successor) {
        Run run = new Run(successor);
        List<Room> sources = links.listSources(room, successor);
        findersByRoom.keySet().retainAll(sources);
        return SlicedLoop.runSteps(context, sources, source -> run.decideChanges(getFinder(source, successor)))
                .thenApply(_ -> !run.isWaiting);
    }

    private LateChangeFinder getFinder(Room source, Room successor) {
        int frontier = links.isPredecessor(source, successor)
                ? links.getSnapshotFrontier(source, successor)
                : StateGraph.EMPTY_FRONTIER;
        return findersByRoom.compute(
                source,
                (_, finder) -> finder != null && finder.snapshotFrontier == frontier
                        ? finder
                        : new LateChangeFinder(links, source, frontier, context.serverName()));
    }

    private final class Run {
        private final Room successor;
        private final List<String> moderatorIds;
        private boolean isWaiting;

        Run(Room successor) {
            this.successor = successor;
            PowerLevels levels = successor.getCurrentState().getPowerLevels();
            moderatorIds = RoomAccess.streamMembers(
                            successor, Math.max(levels.getBanLevel(), levels.getDefaultUserLevel() + 1))
                    .filter(this::isLocal)
                    .toList();
        }

        CompletableFuture<Void> decideChanges(LateChangeFinder finder) {
            WriteValidity validity = new WriteValidity(links.getView(finder.room));
            List<LateChange> reportedChanges = new ArrayList<>();
            return finder.readNewEvents(context)
                    .thenCompose(_ -> SlicedLoop.runSteps(
                            context,
                            List.copyOf(finder.undecidedChanges),
                            change -> services.rooms()
                                    .prepareRoom(successor.getId())
                                    .thenRun(() -> {
                                        if (isDecided(change)) {
                                            finder.undecidedChanges.remove(change);
                                            deadlinesByChange.remove(change);
                                        } else if (needsNotice(change, validity)) {
                                            reportedChanges.add(change);
                                        }
                                    })))
                    .thenCompose(_ -> sendNotices(reportedChanges));
        }

        private boolean isDecided(LateChange change) {
            return (moderatorIds.isEmpty() && !isLocal(change.getSender()))
                    || services.notices().isValidRecord(decisions.findLocal(createKey(change)));
        }

        /** Repeats {@code change} if this server must, and records a decision that needs no notice. */
        private boolean needsNotice(LateChange change, WriteValidity validity) {
            if (change.action() == LateChange.Action.NOTIFY_MODERATORS) {
                if (!change.holdsIn(successor)) {
                    recordDecision(change);
                    return false;
                }
                return !change.holdsIn(change.write().room());
            }
            if (!change.isInForce(validity)) {
                return false;
            }
            if (change.holdsIn(successor) || wasCopied(change) || isDeclinedInvite(change)) {
                recordDecision(change);
                return false;
            }
            if (change.action() == LateChange.Action.NOTIFY_SENDER
                    || change.isSignedByRevokedKey()
                    || wasRefused(change)) {
                return true;
            }
            String senderId = change.getSender();
            if (isLocal(senderId) && RoomAccess.isJoined(successor, senderId)) {
                return !tryRepetition(change);
            }
            if (isLocal(senderId)
                    && new PendingMoves(context.store())
                            .isPending(change.write().room(), successor, senderId)) {
                // The move causes another run.
                return false;
            }
            long nowMillis = context.time().getMonotonicMillis();
            boolean isOverdue =
                    nowMillis >= deadlinesByChange.computeIfAbsent(change, _ -> nowMillis + REPETITION_TIMEOUT_MILLIS);
            isWaiting |= !isOverdue;
            return isOverdue;
        }

        /** The copy of a setting can differ from its original, and an earlier release has told the sender of one that it refused. */
        private boolean wasCopied(LateChange change) {
            return streamCoveringEvents(change)
                    .anyMatch(copy -> change.kind() == LateChange.Kind.OTHER
                            ? mayCopy(copy.getSender(), change)
                            : change.holdsIn(successor, successor.getState(copy.getFrontierAfter())));
        }

        /** A mark of an earlier release covers all that its server held, also the changes that it left to another server. */
        private boolean wasRefused(LateChange change) {
            return streamCoveringEvents(change).anyMatch(copy -> mayCopy(copy.getSender(), change));
        }

        /** Returns whether an earlier release would copy {@code change} on the server of {@code authorId}. */
        private boolean mayCopy(String authorId, LateChange change) {
            return authorId.equals(successor.getEvent(0).getSender())
                    || Identifiers.isUserOfServer(authorId, Identifiers.getServerName(change.getSender()));
        }

        /** The room's own events outlast a data loss, and have the decisions of other servers and of earlier releases. */
        private Stream<StateEvent> streamCoveringEvents(LateChange change) {
            StateEvent event = change.write().event();
            StateGraph graph = successor.getStateGraph();
            String receiptKey = Integer.toHexString((event.getType() + "/" + event.getStateKey()).hashCode());
            return Stream.of(
                            graph.listEventsOfKey(event.getType(), event.getStateKey()),
                            graph.listEventsOfKey(UpgradeRecords.RECEIPT_TYPE, receiptKey),
                            graph.listEventsOfKey(UpgradeRecords.SEAL_RECEIPT_TYPE, event.getStateKey()))
                    .flatMap(List::stream)
                    // Any member may write an invite, whose mark must not suppress a ban.
                    .filter(copy ->
                            copy.getMembership() != Membership.INVITE || change.kind() == LateChange.Kind.INVITE)
                    .filter(copy -> {
                        CopyMark mark = CopyMark.findMark(successor, copy);
                        return mark != null && mark.coversWrite(change.write());
                    });
        }

        private boolean isDeclinedInvite(LateChange change) {
            if (change.kind() != LateChange.Kind.INVITE) {
                return false;
            }
            String userId = change.write().getSubject();
            StateEvent member = successor.getCurrentState().get(EventTypes.MEMBER, userId);
            return (member != null && member.getMembership() == Membership.LEAVE && StateWrite.isOwnMembership(member))
                    || Declines.isDeclined(
                            context.store(),
                            change.write().room().getCurrentState().get(EventTypes.MEMBER, userId));
        }

        private boolean tryRepetition(LateChange change) {
            StateEvent event = change.write().event();
            if (change.kind() == LateChange.Kind.INVITE
                    && successor.getCurrentState().getMembership(event.getStateKey()) == Membership.LEAVE) {
                // The rules would let the invite undo a kick from the replacement.
                return false;
            }
            ClientErrors.requireStorage(context);
            try {
                services.rooms()
                        .authorEvent(
                                successor,
                                event.getSender(),
                                event.getType(),
                                event.getStateKey(),
                                createContent(change));
            } catch (UnauthorizedException | MatrixException e) {
                LOG.info(
                        "{} cannot repeat {} in {}: {}",
                        event.getSender(),
                        event.getId(),
                        successor.getId(),
                        e.getMessage());
                return false;
            }
            recordDecision(change);
            return true;
        }

        private ObjectNode createContent(LateChange change) {
            StateWrite write = change.write();
            CopyMark mark = CopyMark.createMark(write, successor).setRepeatedSubject(write.getSubject());
            LevelDocument.Entry entry = write.entry();
            if (entry != null) {
                RoomState state = successor.getCurrentState();
                ObjectNode levels = LevelDocument.readNumericContent(successor, state);
                boolean isDefault = write.level() == null
                        && change.getNewLevel() == state.getPowerLevels().getDefaultUserLevel();
                LevelDocument.setEntry(levels, entry, isDefault ? null : change.getNewLevel());
                return LevelDocument.encodeChange(successor, levels.set(CopyMark.PROPERTY, mark.json()));
            }
            boolean isInvite = change.kind() == LateChange.Kind.INVITE;
            boolean isAccepted = isInvite && RoomAccess.isJoined(write.room(), write.getSubject());
            if (isInvite && !isAccepted) {
                mark.setPendingInvite();
            }
            return CopyContent.createContent(context, links, write, isAccepted).addMark(mark);
        }

        /** After a data loss, the server log can have the records of earlier notices. Its completion causes another run. */
        private CompletableFuture<Void> sendNotices(List<LateChange> changes) {
            if (changes.isEmpty() || context.gateway().getServerLog().mayLackRows()) {
                return CompletableFuture.completedFuture(null);
            }
            ClientErrors.requireStorage(context);
            Map<String, List<LateChange>> changesByUser = new LinkedHashMap<>();
            for (LateChange change : changes) {
                Stream<String> recipientIds = switch (change.action()) {
                    case REPEAT -> Stream.concat(moderatorIds.stream(), Stream.of(change.getSender()));
                    case NOTIFY_SENDER -> Stream.of(change.getSender());
                    case NOTIFY_MODERATORS -> moderatorIds.stream();
                };
                recipientIds
                        .filter(this::isLocal)
                        .distinct()
                        .forEach(userId -> changesByUser
                                .computeIfAbsent(userId, _ -> new ArrayList<>())
                                .add(change));
            }
            ObjectNode lastRecord = JsonFields.createObject();
            return SlicedLoop.runSteps(
                            context,
                            changesByUser.entrySet(),
                            entry ->
                                    sendNotice(entry.getKey(), entry.getValue()).thenAccept(lastRecord::setAll))
                    .thenCompose(_ -> SlicedLoop.runActions(
                            context, changes, change -> decisions.put(lastRecord, createKey(change))));
        }

        private CompletableFuture<ObjectNode> sendNotice(String userId, List<LateChange> changes) {
            Room room = changes.getFirst().write().room();
            return services.notices()
                    .sendNotice(
                            userId,
                            room,
                            name -> "The room " + name + " was replaced by " + successor.getId() + ".",
                            changes.stream()
                                    .map(change -> new ChangeNotices.Item(
                                            change.write().event(), describeOutcome(change, userId)))
                                    .toList());
        }

        private static String describeOutcome(LateChange change, String recipientId) {
            String subject = change.getSender().equals(recipientId)
                    ? "Your " + change.describeChange()
                    : "The " + change.describeChange() + " by " + change.getSender();
            if (change.action() != LateChange.Action.NOTIFY_MODERATORS && change.isSignedByRevokedKey()) {
                return subject
                        + " does not apply in the new room. Its server's key is revoked, so a thief may have sent it.";
            }
            return subject
                    + (change.action() == LateChange.Action.NOTIFY_MODERATORS
                            ? " was canceled in the old room, but still applies in the new one. Review it there."
                            : " does not apply in the new room. Repeat it there if it is needed.");
        }

        private void recordDecision(LateChange change) {
            ClientErrors.requireStorage(context);
            decisions.put(JsonFields.createObject(), createKey(change));
        }

        private String[] createKey(LateChange change) {
            StateWrite write = change.write();
            LevelDocument.Entry entry = write.entry();
            return new String[] {
                write.room().getId().toString(),
                write.event().getId().toString(),
                successor.getId().toString(),
                entry == null ? "" : entry.section() + "/" + entry.name()
            };
        }

        private boolean isLocal(String userId) {
            return Identifiers.isUserOfServer(userId, context.serverName());
        }
    }
}

package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the events that a {@link StateCopier} computes for one replacement, in slices, as far as local users may. */
final class StateReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(StateReconciler.class);
    private static final int INDEX_BATCH_SIZE = 16;

    private static final long CHECKS_PER_TASK = 4;
    private static final int RESTARTS_PER_DOUBLING = 32;

    /** An unban, a kick and an invite. */
    private static final int MAX_COPIES_PER_KEY = 3;

    private final RoomUpgrades.Services services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final Set<EventId> refusedIds = new HashSet<>();
    private @Nullable UpgradeGraph cachedGraph;
    private @Nullable RevokedWrites cachedRevocations;
    private @Nullable RevokedRedactions cachedRedactions;

    /** Whether the last run has omitted a file whose citation is not verified yet. */
    private boolean awaitsFiles;

    /** How many of the redactable copies were compared with their originals since the last change of a replaced room. */
    private int checkedCopyCount;

    StateReconciler(RoomUpgrades.Services services, UpgradeLinks links) {
        this.services = services;
        this.links = links;
        context = services.context();
    }

    void invalidateRedactions() {
        checkedCopyCount = 0;
    }

    CompletableFuture<Void> copySnapshot(Room target, String upgraderId) {
        Run run = new Run(target, List.of(upgraderId));
        return run.updateIndexes()
                .thenCompose(_ -> run.reconcileKeys(run.copier.listSnapshotKeys()))
                .whenComplete((_, _) -> run.graph.releaseMerger());
    }

    boolean awaitsFiles() {
        return awaitsFiles;
    }

    /** {@code upgraderIds} are the senders of the tombstones of {@code room}, and {@code upgraderId} that of the one for {@code target}. */
    CompletableFuture<Void> reconcileChanges(Room room, Room target, List<String> upgraderIds, String upgraderId) {
        Run run = new Run(target, upgraderIds);
        awaitsFiles = false;
        return run.updateIndexes()
                .thenCompose(_ -> run.reconcileRegisters())
                .thenCompose(_ -> run.reconcileRevocations())
                .thenCompose(_ -> run.reconcileRedactions())
                .thenCompose(_ -> run.reconcileBackwardBans(room, upgraderId))
                .thenCompose(_ -> run.reconcileBackwardLevels(room, upgraderId))
                .thenCompose(_ -> run.cancelRevokedRedactions())
                .thenCompose(_ -> run.writeReceipts())
                .thenCompose(_ -> run.reportLostWrites())
                .whenComplete((_, _) -> run.graph.releaseMerger());
    }

    private UpgradeGraph getGraph(Room target) {
        List<UpgradeGraph.Node> nodes = UpgradeGraph.listNodes(links, target);
        if (cachedGraph == null || !cachedGraph.nodes.equals(nodes)) {
            cachedGraph = new UpgradeGraph(links, nodes);
            cachedRevocations = new RevokedWrites(cachedGraph);
            cachedRedactions = new RevokedRedactions(links, cachedGraph);
            checkedCopyCount = 0;
        }
        return cachedGraph;
    }

    private final class Run {
        private final Room target;
        private final List<String> upgraderIds;
        private final UpgradeGraph graph;
        private final StateCopier copier;
        private final RevokedWrites revocations;
        private final RevokedRedactions redactions;
        private final Map<Room, List<String>> highestMemberIdsByRoom = new HashMap<>();
        private boolean hasCopied;

        Run(Room target, List<String> upgraderIds) {
            this.target = target;
            this.upgraderIds = upgraderIds;
            graph = getGraph(target);
            copier = new StateCopier(context, links, graph);
            revocations = Objects.requireNonNull(cachedRevocations);
            redactions = Objects.requireNonNull(cachedRedactions);
        }

        CompletableFuture<Void> updateIndexes() {
            return SlicedLoop.runSteps(
                    context,
                    graph.listIndexes(),
                    index -> SlicedLoop.runSteps(
                            context,
                            Collections.nCopies(index.getUnreadCount() / INDEX_BATCH_SIZE + 1, INDEX_BATCH_SIZE),
                            count -> {
                                index.readEvents(count);
                                return CompletableFuture.completedFuture(null);
                            }));
        }

        CompletableFuture<Void> reconcileRegisters() {
            return reconcileKeys(copier.listChangedKeys()).thenCompose(_ -> reconcileLevels());
        }

        /** Follows the copies, so that the search delays no ban. */
        CompletableFuture<Void> reconcileRevocations() {
            AtomicBoolean hasRevokedWrites = new AtomicBoolean();
            return runSteps(target, revocations.listUncheckedIndexes(), eventIndex -> {
                        if (revocations.checkEvent(eventIndex)) {
                            hasRevokedWrites.set(true);
                        }
                    })
                    .thenCompose(_ ->
                            hasRevokedWrites.get() ? reconcileRegisters() : CompletableFuture.completedFuture(null))
                    .thenCompose(_ -> runSteps(target, List.of(target), _ -> withdrawRevokedUpgrade()));
        }

        CompletableFuture<Void> cancelRevokedRedactions() {
            int changeCount = graph.getChangeCount();
            return runSteps(target, redactions.listUncheckedPositions(), position -> {
                        RevokedRedactions.Change change = redactions.findChange(position, graph.getMerger());
                        if (change != null) {
                            PowerLevels levels = target.getCurrentState().getPowerLevels();
                            var _ = authorCopy(
                                    copier.createCancellation(change), userId -> change.permitsAuthor(levels, userId));
                        }
                    })
                    .thenRun(() -> redactions.finishScan(changeCount));
        }

        /** Otherwise a user whose right was revoked would stay the creator of the next room. The closing levels are revoked too. */
        private void withdrawRevokedUpgrade() {
            UpgradeLinks.Tombstone current = links.findTombstone(target);
            List<UpgradeLinks.Tombstone> tombstones = links.listTombstones(target);
            EntryMerger merger = graph.getMerger();
            if (current != null
                    && !tombstones.isEmpty()
                    && tombstones.stream()
                            .allMatch(tombstone -> merger.isRevoked(new StateWrite(target, tombstone.event())))) {
                services.findLocalUpgrader(links, target)
                        .ifPresent(userId -> services.authorIfPermitted(
                                target, userId, current.event().getType(), "", JsonFields.createObject()));
            }
        }

        CompletableFuture<Void> reconcileKeys(Iterable<WriteIndex.Key> keys) {
            return runSteps(target, keys, this::reconcileKey);
        }

        private void reconcileKey(WriteIndex.Key key) {
            for (int count = 0; count < MAX_COPIES_PER_KEY; count++) {
                StateCopier.KeyChange change = copier.findKeyChange(key);
                verifyFiles(change);
                StateCopier.Copy copy = change.copy();
                if (copy == null
                        || !authorCopy(copy)
                        || !copy.content().path("membership").stringValue("").equals("leave")) {
                    return;
                }
                updateIndexesNow();
            }
        }

        /** Only the servers that would complete the copy fetch its files. */
        private void verifyFiles(StateCopier.KeyChange change) {
            StateWrite original = change.unverifiedOriginal();
            if (original != null) {
                Stream.concat(Stream.of(original.event().getSender()), upgraderIds.stream())
                        .filter(userId -> isLocalMember(target, userId))
                        .findFirst()
                        .ifPresent(userId -> {
                            awaitsFiles = true;
                            context.gateway()
                                    .fetchCitedFiles(
                                            original.room(),
                                            original.event().getPosition(),
                                            change.unverifiedFileIds(),
                                            userId);
                        });
            }
        }

        CompletableFuture<Void> reconcileLevels() {
            Map<StateWrite, List<LevelDocument.Entry>> entriesByOriginal = new LinkedHashMap<>();
            return runSteps(target, copier.listChangedEntries(), entry -> {
                        StateCopier.LevelChange change = copier.findLevelChange(entry);
                        if (change != null) {
                            entriesByOriginal
                                    .computeIfAbsent(change.original(), _ -> new ArrayList<>())
                                    .add(entry);
                        }
                    })
                    .thenCompose(_ -> runSteps(target, entriesByOriginal.entrySet(), group -> {
                        var _ = authorCopy(copier.createLevelsCopy(group.getKey(), group.getValue()));
                    }));
        }

        CompletableFuture<Void> reconcileRedactions() {
            List<StateEvent> copies = graph.getIndex(target).redactableCopies;
            return runSteps(
                    target,
                    IntStream.range(checkedCopyCount, copies.size()).boxed().toList(),
                    index -> {
                        StateEvent copy = copies.get(index);
                        StateCopier.Copy redaction = copier.createRedaction(copy);
                        if (redaction != null) {
                            reconcileKey(new WriteIndex.Key(copy));
                            var _ = authorCopy(redaction, userId -> mayRedact(userId, copy));
                        }
                        if (checkedCopyCount == index) {
                            checkedCopyCount++;
                        }
                    });
        }

        /** The authorization rules accept any member's redaction, but only these take effect. */
        private boolean mayRedact(String userId, StateEvent event) {
            return isLocal(event.getSender())
                    || target.getCurrentState().getPowerLevels().permitsRedaction(userId);
        }

        CompletableFuture<Void> reconcileBackwardBans(Room room, String upgraderId) {
            if (!room.getServers().isJoined(context.serverName())) {
                return CompletableFuture.completedFuture(null);
            }
            BackwardBans bans = new BackwardBans(graph, room, graph.getIndex(target));
            return runSteps(room, bans.listUserIds(), userId -> {
                for (int count = 0; count < MAX_COPIES_PER_KEY; count++) {
                    if (!authorBackwardCopy(room, bans.createCopy(userId), upgraderId)) {
                        return;
                    }
                }
            });
        }

        CompletableFuture<Void> reconcileBackwardLevels(Room room, String upgraderId) {
            if (!room.getServers().isJoined(context.serverName()) || graph.findRoom(room.getId()) == null) {
                return CompletableFuture.completedFuture(null);
            }
            BackwardLevels levels = new BackwardLevels(room, graph);
            return runSteps(room, levels.listUserIds(), userId -> {
                var _ = authorBackwardCopy(room, levels.createCopy(userId), upgraderId);
            });
        }

        /**
         * Only the target's own upgrader lends it the authority for a restriction: another user's would raise the rights of a rival upgrader.
         * Any server may undo one.
         */
        private boolean authorBackwardCopy(Room room, StateCopier.@Nullable Copy copy, String upgraderId) {
            return copy != null
                    && Stream.concat(
                                    Stream.of(copy.senderId(), upgraderId),
                                    copy.isReversal() ? listHighestMember(room).stream() : Stream.empty())
                            .anyMatch(authorId -> authorId != null && tryAuthor(room, copy, authorId));
        }

        /** A copy can give a further write its right, and starts another run. So only a run without one has the final verdicts. */
        CompletableFuture<Void> writeReceipts() {
            if (hasCopied) {
                return CompletableFuture.completedFuture(null);
            }
            return runSteps(target, copier.listChangedKeys(), key -> {
                        var _ = authorCopy(copier.createReceipt(index -> index.streamWrites(key, _ -> true)));
                    })
                    .thenCompose(_ -> runSteps(target, copier.listChangedEntries(), entry -> {
                        var _ = authorCopy(copier.createReceipt(index -> index.streamLevelWrites(entry, _ -> true)));
                    }));
        }

        /** Only the last room of an upgrade decides whether a change is lost. The server log has the records of earlier notices. */
        CompletableFuture<Void> reportLostWrites() {
            if (links.findSuccessorId(target) != null
                    || context.gateway().getServerLog().mayLackRows()) {
                return CompletableFuture.completedFuture(null);
            }
            LostWrites writes = new LostWrites(
                    graph,
                    write -> isLocal(write.event().getSender())
                            && services.notifier().isUnreported(write.room(), write.event()));
            return runSteps(target, copier.listChangedKeys(), writes::examineKey)
                    .thenCompose(_ -> runSteps(target, copier.listChangedEntries(), writes::examineEntry))
                    .thenCompose(_ -> runSteps(
                            target,
                            revocations.listRevokedIndexes(),
                            eventIndex -> writes.examineRevokedEvent(eventIndex, revocations)))
                    .thenCompose(_ -> SlicedLoop.runSteps(
                            context,
                            graph.nodes,
                            node -> services.notifier().sendNotices(node.room(), writes.listLosses(node.room()))));
        }

        /** Runs each step when this server may author events in {@code room}. */
        private <T> CompletableFuture<Void> runSteps(Room room, Iterable<T> elements, Consumer<T> step) {
            return SlicedLoop.runSteps(context, elements, element -> runStep(room, () -> step.accept(element), 0));
        }

        /**
         * Repeats {@code step} in further tasks until its budget suffices. A change of the rooms discards the verdicts, so the budget grows
         * with {@code restartCount}. Otherwise frequent events could postpone a ban without end.
         */
        private CompletableFuture<Void> runStep(Room room, Runnable step, int restartCount) {
            return services.rooms().prepareRoom(room.getId()).thenCompose(_ -> {
                updateIndexesNow();
                graph.budget.resetBudget(CHECKS_PER_TASK << (restartCount / RESTARTS_PER_DOUBLING));
                try {
                    step.run();
                    return CompletableFuture.completedFuture(null);
                } catch (CheckBudget.ExhaustedException e) {
                    long version = graph.getVersion();
                    return CompletableFuture.supplyAsync(
                                    () -> graph.getVersion() == version ? restartCount : restartCount + 1,
                                    this::queueTask)
                            .thenCompose(nextCount -> runStep(room, step, nextCount));
                }
            });
        }

        private void queueTask(Runnable task) {
            context.backgroundTasks().appendTask(StateReconciler.class.getName(), task);
        }

        private void updateIndexesNow() {
            graph.listIndexes().forEach(index -> index.readEvents(Integer.MAX_VALUE));
        }

        private boolean authorCopy(StateCopier.@Nullable Copy copy) {
            return copy != null && authorCopy(copy, _ -> true);
        }

        /** Both the sender's server and the upgrader's write a copy, because either may be gone. Any server may undo one, or replace a sender who has left. */
        private boolean authorCopy(StateCopier.Copy copy, Predicate<String> authorFilter) {
            List<String> senderIds = copy.senderId() == null ? List.of() : List.of(copy.senderId());
            Predicate<String> attempt = authorFilter.and(userId -> tryAuthor(target, copy, userId));
            return Stream.concat(senderIds.stream(), upgraderIds.stream())
                            .distinct()
                            .anyMatch(attempt)
                    || ((copy.isReversal()
                                    || senderIds.stream()
                                            .anyMatch(userId -> isLocal(userId)
                                                    || (!userId.equals(copy.stateKey()) && hasLeftUpgrade(userId))))
                            && listHighestMember(target).stream().anyMatch(attempt));
        }

        /** Returns whether {@code userId} is not joined to the target, and will not be moved to it. */
        private boolean hasLeftUpgrade(String userId) {
            return !Memberships.isPresent(target.getCurrentState().getMembership(userId))
                    || graph.nodes.stream().noneMatch(node -> RoomAccess.isJoined(node.room(), userId));
        }

        /** Omits users of the default level, so that not every server of the room repeats an invite. */
        private List<String> listHighestMember(Room room) {
            return highestMemberIdsByRoom.computeIfAbsent(room, _ -> {
                PowerLevels levels = room.getCurrentState().getPowerLevels();
                return levels.listUsersAbove(levels.getDefaultUserLevel()).stream()
                        .filter(userId -> isLocalMember(room, userId))
                        .max(Comparator.comparingLong((String userId) -> levels.getUserLevel(userId)))
                        .stream()
                        .toList();
            });
        }

        private boolean isLocal(String userId) {
            return Identifiers.isUserOfServer(userId, context.serverName());
        }

        private boolean isLocalMember(Room room, String userId) {
            return isLocal(userId) && RoomAccess.isJoined(room, userId);
        }

        private boolean tryAuthor(Room room, StateCopier.Copy copy, String authorId) {
            if (!isLocalMember(room, authorId)
                    || (copy.type().equals(EventTypes.MEMBER) && authorId.equals(copy.stateKey()))) {
                return false;
            }
            ClientErrors.requireStorage(context);
            try {
                services.rooms().authorEvent(room, authorId, copy.type(), copy.stateKey(), copy.content());
                hasCopied |= room.equals(target) && copy.stateKey() != null;
                return true;
            } catch (UnauthorizedException | MatrixException e) {
                if (refusedIds.add(copy.originalId())) {
                    LOG.warn("{} cannot copy {} to {}: {}", authorId, copy.originalId(), room.getId(), e.getMessage());
                }
                return false;
            }
        }
    }
}

package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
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

    private final RoomUpgrades.Services services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final Map<RoomId, WriteIndex> indexes = new HashMap<>();
    private final Set<EventId> refusedIds = new HashSet<>();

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
        return run.updateIndexes().thenCompose(_ -> run.reconcileKeys(run.copier.listSnapshotKeys()));
    }

    CompletableFuture<Void> reconcileChanges(Room target, List<String> upgraderIds) {
        Run run = new Run(target, upgraderIds);
        return run.updateIndexes()
                .thenCompose(_ -> run.reconcileKeys(run.copier.listChangedKeys()))
                .thenCompose(_ -> run.reconcileLevels())
                .thenCompose(_ -> run.reconcileRedactions());
    }

    private WriteIndex getIndex(Room room, int snapshotFrontier) {
        return indexes.compute(
                room.getId(),
                (_, index) -> index != null && index.room.equals(room) && index.snapshotFrontier == snapshotFrontier
                        ? index
                        : new WriteIndex(room, snapshotFrontier));
    }

    private final class Run {
        private final Room target;
        private final List<String> upgraderIds;
        private final StateCopier copier;
        private @Nullable List<String> highestMemberIds;

        Run(Room target, List<String> upgraderIds) {
            this.target = target;
            this.upgraderIds = upgraderIds;
            List<WriteIndex> sources = links.listSources(target).stream()
                    .map(source -> getIndex(
                            source,
                            UpgradeLinks.isPredecessor(source, target)
                                    ? links.getSnapshotFrontier(source, target)
                                    : StateGraph.EMPTY_FRONTIER))
                    .toList();
            copier = new StateCopier(
                    context.store(),
                    links,
                    sources,
                    new CopyTarget(context.rooms(), getIndex(target, WriteIndex.NOT_A_SOURCE)));
        }

        CompletableFuture<Void> updateIndexes() {
            return SlicedLoop.runSteps(
                    context,
                    copier.listIndexes(),
                    index -> SlicedLoop.runSteps(
                            context,
                            Collections.nCopies(index.getUnreadCount() / INDEX_BATCH_SIZE + 1, INDEX_BATCH_SIZE),
                            count -> {
                                index.readEvents(count);
                                return CompletableFuture.completedFuture(null);
                            }));
        }

        CompletableFuture<Void> reconcileKeys(Iterable<WriteIndex.Key> keys) {
            return runSteps(keys, key -> {
                boolean wasBanned = key.type().equals(EventTypes.MEMBER)
                        && target.getCurrentState().getMembership(key.stateKey()) == Membership.BAN;
                // An unban precedes the invite of a user who has returned.
                if (authorCopy(copier.createCopy(key)) && wasBanned) {
                    var _ = authorCopy(copier.createCopy(key));
                }
            });
        }

        CompletableFuture<Void> reconcileLevels() {
            LevelDocument current = copier.readTargetLevels();
            Map<StateWrite, List<LevelDocument.Entry>> entriesByOriginal = new LinkedHashMap<>();
            return runSteps(copier.listChangedEntries(), entry -> {
                        StateCopier.LevelChange change = copier.findLevelChange(entry, current);
                        if (change != null) {
                            entriesByOriginal
                                    .computeIfAbsent(change.original(), _ -> new ArrayList<>())
                                    .add(entry);
                        }
                    })
                    .thenCompose(_ -> runSteps(entriesByOriginal.entrySet(), group -> {
                        var _ = authorCopy(copier.createLevelsCopy(group.getKey(), group.getValue()));
                    }));
        }

        CompletableFuture<Void> reconcileRedactions() {
            List<StateEvent> copies = copier.listRedactableCopies();
            return runSteps(
                    IntStream.range(checkedCopyCount, copies.size()).boxed().toList(), index -> {
                        var _ = authorCopy(copier.createRedaction(copies.get(index)));
                        if (checkedCopyCount == index) {
                            checkedCopyCount++;
                        }
                    });
        }

        private <T> CompletableFuture<Void> runSteps(Iterable<T> elements, Consumer<T> step) {
            return SlicedLoop.runSteps(
                    context,
                    elements,
                    element -> services.rooms().prepareRoom(target.getId()).thenRun(() -> {
                        copier.listIndexes().forEach(index -> index.readEvents(Integer.MAX_VALUE));
                        step.accept(element);
                    }));
        }

        /** Both the sender's server and the upgrader's write a copy, because either may be gone. Any server may undo one. */
        private boolean authorCopy(StateCopier.@Nullable Copy copy) {
            if (copy == null) {
                return false;
            }
            List<String> senderIds = copy.senderId() == null ? List.of() : List.of(copy.senderId());
            return Stream.concat(senderIds.stream(), upgraderIds.stream())
                            .distinct()
                            .anyMatch(userId -> tryAuthor(copy, userId))
                    || ((copy.isReversal() || senderIds.stream().anyMatch(this::isLocal))
                            && listHighestMember().stream().anyMatch(userId -> tryAuthor(copy, userId)));
        }

        /** Omits users of the default level, so that not every server of the room repeats an invite. */
        private List<String> listHighestMember() {
            if (highestMemberIds == null) {
                PowerLevels levels = target.getCurrentState().getPowerLevels();
                highestMemberIds = levels.listUsersAbove(levels.getDefaultUserLevel()).stream()
                        .filter(userId -> isLocal(userId) && RoomAccess.isJoined(target, userId))
                        .max(Comparator.comparingLong((String userId) -> levels.getUserLevel(userId)))
                        .stream()
                        .toList();
            }
            return highestMemberIds;
        }

        private boolean isLocal(String userId) {
            return Identifiers.isUserOfServer(userId, context.serverName());
        }

        private boolean tryAuthor(StateCopier.Copy copy, String authorId) {
            if (!isLocal(authorId)
                    || !RoomAccess.isJoined(target, authorId)
                    || (copy.type().equals(EventTypes.MEMBER) && authorId.equals(copy.stateKey()))) {
                return false;
            }
            ClientErrors.requireStorage(context);
            try {
                services.rooms().authorEvent(target, authorId, copy.type(), copy.stateKey(), copy.content());
                return true;
            } catch (UnauthorizedException | MatrixException e) {
                if (refusedIds.add(copy.originalId())) {
                    LOG.warn(
                            "{} cannot copy {} to {}: {}", authorId, copy.originalId(), target.getId(), e.getMessage());
                }
                return false;
            }
        }
    }
}

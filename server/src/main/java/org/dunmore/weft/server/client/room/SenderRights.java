package org.dunmore.weft.server.client.room;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a write in a replacement again, by the registers of all rooms up to that one. Its own room has only read copies, which can
 * arrive after the write, or be undone. {@link CopySource} is the opposite direction. An instance is valid until one of the rooms changes.
 */
final class SenderRights {
    /** Bounds the checks of one recursion. More grants are decided in parts, from the oldest on, and a task can end between two parts. */
    private static final int MAX_CHECKS_PER_PART = 4;

    /** A copy after this many of its key stays, so that two servers with different events of an old room cannot alternate without end. */
    private static final int MAX_REVOKED_COPIES = 32;

    private final UpgradeGraph graph;
    private final EntryMerger merger;
    private final Map<StateWrite, Boolean> verdicts = new HashMap<>();
    private final Map<Author, Boolean> redactionVerdicts = new HashMap<>();

    /** The writes whose check is incomplete. Each depends on the one before it. */
    private final Deque<StateWrite> pendingWrites = new ArrayDeque<>();

    /** The checks that the running part has started, or 0 outside a part. */
    private int checkCount;

    /** The write beyond {@link #MAX_CHECKS_PER_PART}, which must be decided before the running checks are repeated. */
    private @Nullable StateWrite deferredWrite;

    /** The sender of an event, and the state before it. */
    private record Author(Room room, int frontier, String userId) {
        Author(StateWrite write) {
            this(write.room(), write.event().getFrontierBefore(), write.event().getSender());
        }

        RoomState getState() {
            return room.getState(frontier);
        }
    }

    SenderRights(UpgradeGraph graph, EntryMerger merger) {
        this.graph = graph;
        this.merger = merger;
    }

    /** Returns whether the sender of {@code write} lacked the right to it. A join is checked as if it had no invite. */
    boolean isRevoked(StateWrite write) {
        if (graph.getNode(write.room()).predecessor() == null || write.getSenderLevel() == PowerLevels.INFINITE) {
            return false;
        }
        if (checkCount > 0) {
            return checkWrite(write);
        }
        decidePendingWrites();
        if (!verdicts.containsKey(write)) {
            pendingWrites.add(write);
            decidePendingWrites();
        }
        return verdicts.getOrDefault(write, false);
    }

    private void decidePendingWrites() {
        while (!pendingWrites.isEmpty()) {
            graph.budget.requireBudget();
            StateWrite pending = pendingWrites.getFirst();
            verdicts.remove(pending);
            try {
                var _ = checkWrite(pending);
            } catch (CheckBudget.ExhaustedException e) {
                deferredWrite = null;
                throw e;
            } finally {
                graph.budget.chargeChecks(checkCount);
                checkCount = 0;
            }
            if (deferredWrite == null) {
                pendingWrites.removeFirst();
            } else {
                verdicts.put(pending, false);
                pendingWrites.addFirst(deferredWrite);
                deferredWrite = null;
            }
        }
    }

    /** The result has no meaning while {@link #deferredWrite} is set. */
    private boolean checkWrite(StateWrite write) {
        Boolean knownVerdict = verdicts.get(write);
        if (knownVerdict != null || deferredWrite != null) {
            return Boolean.TRUE.equals(knownVerdict);
        }
        if (checkCount >= MAX_CHECKS_PER_PART) {
            deferredWrite = write;
            return false;
        }
        // The provisional verdict ends a cycle, which forged marks can form.
        verdicts.put(write, false);
        checkCount++;
        boolean verdict;
        try {
            // The checks of the strict merger can exhaust the budget.
            verdict = lacksRight(write) && !isRepeatedCopy(write);
        } finally {
            verdicts.remove(write);
        }
        if (deferredWrite == null) {
            verdicts.put(write, verdict);
        }
        return verdict;
    }

    private boolean isRepeatedCopy(StateWrite write) {
        WriteIndex index = graph.getIndex(write.room());
        return index.isMarked(write)
                && index.streamMarkedEvents(new WriteIndex.Key(write.event()))
                        .filter(copy -> copy.isIncludedIn(write.event().getFrontierBefore()))
                        .skip(MAX_REVOKED_COPIES)
                        .findAny()
                        .isPresent();
    }

    boolean isRedactionRevoked(Room room, StoredEvent redaction) {
        return redactionVerdicts.computeIfAbsent(
                new Author(room, redaction.getFrontierBefore(), redaction.getSender()),
                author -> !author.getState().getPowerLevels().isCreator(author.userId)
                        && (isRemoved(author)
                                || lacksLevel(author, readSenderLevel(author), CopySource.REDACTION_REQUIREMENTS)));
    }

    private boolean lacksRight(StateWrite write) {
        StateEvent event = write.event();
        Author author = new Author(write);
        if (StateWrite.isOwnMembership(event)) {
            return event.getMembership() == Membership.JOIN && isClosed(write) && !isPresent(author);
        }
        if (isRemoved(author)) {
            return true;
        }
        long senderLevel = readSenderLevel(author);
        return (senderLevel < write.getSenderLevel()
                        && !CopySource.exceedsSealedServer(event, author.getState(), senderLevel))
                || lacksLevel(author, senderLevel, CopySource.listRequirements(write));
    }

    /** The room's own resolution has decided what a join that it has canceled means for the event. */
    private boolean isRemoved(Author author) {
        StateEvent join = author.getState().get(EventTypes.MEMBER, author.userId);
        return join != null
                && graph.getIndex(author.room).isValid(new StateWrite(author.room, join))
                && !isPresent(author);
    }

    private boolean isPresent(Author author) {
        WriteIndex.Key key = new WriteIndex.Key(EventTypes.MEMBER, author.userId);
        StateWrite presence = merger.findWinnerBefore(
                new CopiedRegister(CopiedRegister.Kind.PRESENCE, key, null), author.room, author.frontier);
        return presence != null && presence.admitsUser();
    }

    /** As in one room, a closing does not cancel the join of a user with the level of its sender. */
    private boolean isClosed(StateWrite join) {
        CopiedRegister register = CopiedRegister.createForKey(new WriteIndex.Key(EventTypes.JOIN_RULES, ""));
        StateWrite rule =
                merger.findWinnerBefore(register, join.room(), join.event().getFrontierBefore());
        return rule == null || (register.isRestriction(rule) && join.getSenderLevel() < rule.getSenderLevel());
    }

    private long readSenderLevel(Author author) {
        LevelDocument.Entry entry = new LevelDocument.Entry(LevelDocument.USERS, author.userId);
        return Math.min(
                author.getState().getPowerLevels().getUserLevel(author.userId),
                readLevel(List.of(entry, StateWrite.USERS_DEFAULT), author));
    }

    private boolean lacksLevel(Author author, long senderLevel, List<CopySource.Requirement> requirements) {
        RoomState before = author.getState();
        long usedLevel = before.getPowerLevels().getUserLevel(author.userId);
        return requirements.stream().anyMatch(requirement -> {
            long usedRequirement = requirement.level().applyAsLong(before);
            long required = requirement.entries().isEmpty()
                    ? usedRequirement
                    : readLevel(requirement.entries(), author) + requirement.margin();
            // Whatever the room's own rules have accepted with the same levels stays.
            return senderLevel < required && (senderLevel < usedLevel || required > usedRequirement);
        });
    }

    private long readLevel(List<LevelDocument.Entry> entries, Author author) {
        return selectFirstLevel(entries, entry -> findLevel(entry, author.room, author.frontier));
    }

    /** Returns the first level that {@code levelFinder} has for {@code entries}, or else the default of the last. */
    static long selectFirstLevel(
            List<LevelDocument.Entry> entries, Function<LevelDocument.Entry, @Nullable Long> levelFinder) {
        return entries.stream()
                .map(levelFinder)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> LevelDocument.getDefaultLevel(entries.getLast()));
    }

    private @Nullable Long findLevel(LevelDocument.Entry entry, Room room, int frontier) {
        CopiedRegister register = CopiedRegister.createForEntry(entry);
        StateWrite winner = merger.findWinnerBefore(register, room, frontier);
        // The room's own resolution decides between the writes of its users, and no write gives a former creator's
        // level.
        boolean isResolvedByRoom = winner == null
                ? entry.section().equals(LevelDocument.USERS) && isCreator(entry.name())
                : winner.room().equals(room)
                        && EntryMerger.listRoomHeads(
                                        graph.getIndex(room), register, other -> other.isIncludedIn(frontier))
                                .contains(winner);
        if (isResolvedByRoom) {
            return room.getState(frontier).getPowerLevels().findEntryLevel(entry.section(), entry.name());
        }
        return winner == null ? null : winner.level();
    }

    private boolean isCreator(String userId) {
        return graph.nodes.stream()
                .anyMatch(node -> node.room().getCurrentState().getPowerLevels().isCreator(userId));
    }
}

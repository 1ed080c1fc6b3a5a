package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.USERS;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.register.OperationStatuses;
import org.dunmore.weft.core.state.RegisterChange.Kind;
import org.dunmore.weft.core.state.RegisterHistory.Node;

/**
 * Explains the fate of each change of a history by docs/reference/moderation.md. It takes the statuses from the resolver, and
 * judges each by the values that the other valid changes give: it has no queue, no lineages and no readings.
 */
final class ModerationOracle {
    private static final List<String> REQUIREMENTS = List.of(
            "ban",
            "kick",
            "invite",
            "state_default",
            "redact",
            "events/m.room.topic",
            "events/m.room.redaction",
            "public");

    private final RegisterHistory history;
    private final List<Write> writes = new ArrayList<>();
    private final Map<BitSet, RegisterValues> mergedValues = new HashMap<>();

    enum Outcome {
        HOLDS,
        /** Its sender was concurrently kicked or banned, or the user whom it invites was banned. */
        CANCELED_BY_REMOVAL,
        /** A concurrent change lowered its sender's level, raised a threshold or closed the room. */
        CANCELED_BY_RESTRICTION,
        /** Its target was concurrently promoted to its sender's level, or has that level after the heal. */
        CANCELED_BY_TARGET_LEVEL,
        /** Its target was concurrently promoted to its sender's level, but that promotion does not win. */
        CANCELED_BY_LOST_PROMOTION,
        /** The valid changes before it do not permit it. */
        CANCELED_BY_DEPENDENCY,
        /** An entry that it removes or reads was removed concurrently with a change of that entry or of the default. */
        CANCELED_BY_REMOVED_ENTRY,
        /** Only a user of at most its sender's level opposes it. */
        HOLDS_BY_RANK,
        /** It relies on a level of its sender or its target that a concurrent promotion overrode. */
        HOLDS_BY_OVERRIDDEN_LEVEL,
        /** A change that forbids it was canceled in the state before it, and a further side restored that change. */
        HOLDS_BEFORE_RESTORATION,
        /** Its sender acted under a canceled demotion, or its target's level was canceled and two concurrent ones preceded that. */
        CANCELED_BY_CANCELED_LEVEL,
        /** After a partial heal, or at its sender's level, a removal of an entry gives a level that it did not read. */
        HOLDS_BESIDE_REMOVED_ENTRY,
        UNEXPLAINED_LOSS,
        UNEXPLAINED_SURVIVAL,
        /** The healed state is not the strictest of the latest valid changes. */
        WRONG_STATE;

        boolean isFault() {
            return this == UNEXPLAINED_LOSS || this == UNEXPLAINED_SURVIVAL || this == WRONG_STATE;
        }
    }

    /** {@code change} has the default level of its time in place of a null, and {@code level} is its sender's at that time. */
    private record Write(
            Node node,
            RegisterChange change,
            Map<String, Long> values,
            boolean isNull,
            long level,
            int depth,
            boolean isValid,
            boolean isOverridden) {
        /** An invite prevails over a concurrent leave or unban. */
        long getPriority(String name) {
            return name.startsWith("invited") && (change.kind() == Kind.LEAVE || change.kind() == Kind.UNBAN)
                    ? 2
                    : values.get(name);
        }
    }

    /** A change or a redaction. {@code concurrent} has the indexes of the concurrent events. */
    private record Action(
            RegisterChange change, BitSet past, BitSet concurrent, Predicate<RegisterValues> isPermitted) {
        String getTarget() {
            return change.target().replace("user:", "");
        }
    }

    ModerationOracle(RegisterHistory history) {
        this.history = history;
        var resolution = history.getState().resolution;
        int[] depths = new int[history.nodes.size()];
        for (Node node : history.nodes) {
            depths[node.index()] =
                    1 + node.past().stream().map(index -> depths[index]).max().orElse(0);
            var before = history.graph
                    .getState(history.graph.getEvent(node.index()).getFrontierBefore())
                    .getPowerLevels();
            int offset = node.changes().getFirst().isEntry() ? 1 : 0;
            for (RegisterChange change : node.changes()) {
                boolean isNull = change.isEntry() && change.value() == null;
                RegisterChange filled = isNull
                        ? RegisterChange.setLevel(change.sender(), change.target(), (int)
                                node.findDefaultLevel(before.getDefaultUserLevel()))
                        : change;
                Map<String, Long> values = new HashMap<>(RegisterValues.listWrites(filled));
                if (change.kind() == Kind.UNBAN) {
                    values.put("invited" + change.target(), 0L);
                } else if (change.kind() == Kind.JOIN) {
                    values.put("unbanned" + change.target(), 1L);
                }
                writes.add(new Write(
                        node,
                        filled,
                        values,
                        isNull,
                        before.getUserLevel(change.sender()),
                        depths[node.index()],
                        OperationStatuses.isValid(resolution, node.index(), offset),
                        OperationStatuses.isOverridden(resolution, node.index(), offset)));
                offset++;
            }
        }
    }

    /** Returns the outcome of each change from the event {@code firstIndex} on. */
    List<Outcome> listOutcomes(int firstIndex) {
        List<Outcome> outcomes = new ArrayList<>();
        for (Write write : writes) {
            if (write.node.index() >= firstIndex) {
                outcomes.add(explainChange(write));
            }
        }
        RegisterValues expected = mergeValues(selectEvents(_ -> true));
        RegisterValues actual = RegisterValues.readState(history);
        Stream<String> names = Stream.concat(
                Stream.of("public", USERS_DEFAULT, "ban", "kick", "invite", "state_default", "redact"),
                USERS.stream()
                        .flatMap(user -> Stream.of(user, "joined" + user, "unbanned" + user, "unsealeduser:" + user)));
        if (!names.allMatch(name -> expected.getValue(name) == actual.getValue(name))) {
            outcomes.add(Outcome.WRONG_STATE);
        }
        return outcomes;
    }

    /** Explains a redaction by {@code sender} that follows {@code parent}, and no event outside its past. Returns null if it is not accepted. */
    Outcome explainRedaction(Node parent, String sender) {
        int frontier = FrontierTable.getSingleton(parent.index());
        if (!history.graph.getState(frontier).getPowerLevels().permitsRedaction(sender)
                || history.graph.findMessageViolation(frontier, history.graph.findUser(sender), "m.room.redaction")
                        != null) {
            return null;
        }
        BitSet past = selectPast(parent);
        BitSet concurrent = selectEvents(node -> !past.get(node.index()));
        if (concurrent.stream()
                .anyMatch(index ->
                        history.nodes.get(index).changes().getFirst().sender().equals(sender))) {
            return null;
        }
        Action action = new Action(
                RegisterChange.setTopic(sender),
                past,
                concurrent,
                values -> values.isJoined(sender)
                        && values.getValue(sender) >= -values.getValue("redact")
                        && values.getValue(sender) >= -values.getValue("events/m.room.redaction"));
        return explainAction(
                action,
                history.graph
                        .createRightCheck(frontier, sender, history.frontier, _ -> false)
                        .permitsRedaction(),
                Long.MIN_VALUE);
    }

    private Outcome explainChange(Write write) {
        RegisterChange change = write.change;
        if (change.kind() == Kind.LEAVE) {
            return write.isValid ? Outcome.HOLDS : Outcome.UNEXPLAINED_LOSS;
        }
        Action action = new Action(
                change,
                write.node.past(),
                selectEvents(write.node::isConcurrentWith),
                values -> values.permitsChange(change)
                        && !(write.isNull
                                && values.getValue(change.target()) == values.getValue(change.sender())
                                && !change.target().equals(change.sender())));
        long rank = writes.stream()
                .filter(other -> other.isValid && change.kind() == Kind.JOIN && other.change.kind() == Kind.LEVEL)
                .filter(other -> other.change.target().equals(change.sender())
                        || other.change.target().equals(USERS_DEFAULT))
                .mapToLong(other -> (Integer) other.change.value())
                .reduce(write.level, Math::max);
        Outcome outcome = explainAction(action, write.isValid, rank);
        return outcome == Outcome.UNEXPLAINED_LOSS
                        && write.isNull
                        && findExtremeValue(action, USERS_DEFAULT, true)
                                > findExtremeValue(action, change.sender(), false)
                ? Outcome.CANCELED_BY_REMOVED_ENTRY
                : outcome;
    }

    /** {@code rank} is the level that protects the action against the changes of users who do not exceed it. */
    private Outcome explainAction(Action action, boolean holds, long rank) {
        Outcome cause = findCause(action);
        if (!holds) {
            if (cause != Outcome.HOLDS) {
                return cause;
            }
            if (hasContestedRemoval(action)) {
                return Outcome.CANCELED_BY_REMOVED_ENTRY;
            }
            if (readsCanceledLevel(action)) {
                return Outcome.CANCELED_BY_CANCELED_LEVEL;
            }
            return hasConcurrentPromotion(action) ? Outcome.CANCELED_BY_LOST_PROMOTION : Outcome.UNEXPLAINED_LOSS;
        }
        if (cause == Outcome.HOLDS) {
            return cause;
        }
        if (writes.stream()
                        .anyMatch(other -> other.isOverridden
                                && (other.change.target().equals(action.change.sender())
                                        || (cause == Outcome.CANCELED_BY_TARGET_LEVEL
                                                && other.change.target().equals(action.getTarget()))))
                && cause != Outcome.CANCELED_BY_REMOVAL) {
            return Outcome.HOLDS_BY_OVERRIDDEN_LEVEL;
        }
        if (cause == Outcome.CANCELED_BY_DEPENDENCY && hasRestoredAncestor(action)) {
            return Outcome.HOLDS_BEFORE_RESTORATION;
        }
        boolean followsMerge = Stream.of(action.change.sender(), action.getTarget())
                .anyMatch(user -> hasConcurrentPair(listEarlierLevels(action, user)));
        boolean isOpposedByEqual = writes.stream()
                .anyMatch(other -> other.isNull && other.level == rank && action.concurrent.get(other.node.index()));
        if (cause != Outcome.CANCELED_BY_REMOVAL && (followsMerge || isOpposedByEqual) && hasContestedRemoval(action)) {
            return Outcome.HOLDS_BESIDE_REMOVED_ENTRY;
        }
        boolean isOpposedFromBelow = writes.stream()
                .filter(other -> other.isValid && other.level <= rank)
                .anyMatch(other ->
                        other.change.isRemoval() || other.change.kind() == Kind.JOIN_RULE || other.change.isEntry());
        boolean isAdmission = action.change.kind() == Kind.INVITE
                || (action.change.kind() == Kind.JOIN && cause != Outcome.CANCELED_BY_REMOVAL);
        return isOpposedFromBelow && isAdmission ? Outcome.HOLDS_BY_RANK : Outcome.UNEXPLAINED_SURVIVAL;
    }

    /** Returns whether the entry of the sender or the target was removed, and concurrent changes concern it or the default. */
    private boolean hasContestedRemoval(Action action) {
        return Stream.of(action.change.sender(), action.getTarget()).anyMatch(user -> {
            List<Write> levels = writes.stream()
                    .filter(other ->
                            other.isValid && List.of(user, USERS_DEFAULT).contains(other.change.target()))
                    .toList();
            return levels.stream().anyMatch(Write::isNull) && hasConcurrentPair(levels);
        });
    }

    private static boolean hasConcurrentPair(List<Write> selected) {
        return selected.stream()
                .anyMatch(left -> selected.stream().anyMatch(right -> left.node.isConcurrentWith(right.node)));
    }

    private boolean hasRestoredAncestor(Action action) {
        RoomState before = history.graph.getState(history.mergeFrontiers(
                action.past.stream().map(FrontierTable::getSingleton).toArray()));
        return writes.stream()
                .anyMatch(other -> other.isValid
                        && action.past.get(other.node.index())
                        && before.isCanceled(history.graph.getEvent(other.node.index())));
    }

    private boolean readsCanceledLevel(Action action) {
        String sender = action.change.sender();
        List<Write> targetLevels = listEarlierLevels(action, action.getTarget());
        List<Write> valid = targetLevels.stream().filter(Write::isValid).toList();
        return (valid.size() < targetLevels.size() && hasConcurrentPair(valid))
                || listEarlierLevels(action, sender).stream()
                        .anyMatch(other -> !other.isValid
                                && (Integer) other.change.value()
                                        < mergeValues(action.past).getValue(sender));
    }

    /** Returns the writes of the entry of {@code user}, and of the default, that precede the action. */
    private List<Write> listEarlierLevels(Action action, String user) {
        return writes.stream()
                .filter(other -> other.change.kind() == Kind.LEVEL && action.past.get(other.node.index()))
                .filter(other -> List.of(user, USERS_DEFAULT).contains(other.change.target()))
                .toList();
    }

    private Outcome findCause(Action action) {
        RegisterChange change = action.change;
        if (writes.stream()
                .filter(other -> other.isValid && other.change.isRemoval() && action.concurrent.get(other.node.index()))
                .map(Write::change)
                .anyMatch(removal -> removal.target().equals(change.sender())
                        || (change.kind() == Kind.INVITE
                                && removal.kind() == Kind.BAN
                                && removal.target().equals(change.target())))) {
            return Outcome.CANCELED_BY_REMOVAL;
        }
        RegisterValues past = mergeValues(action.past);
        if (!action.isPermitted.test(past)) {
            return Outcome.CANCELED_BY_DEPENDENCY;
        }
        Map<String, Long> values = new HashMap<>(past.values());
        REQUIREMENTS.forEach(name -> values.put(name, findExtremeValue(action, name, false)));
        values.put(change.sender(), findExtremeValue(action, change.sender(), false));
        if (!action.isPermitted.test(new RegisterValues(values))) {
            return Outcome.CANCELED_BY_RESTRICTION;
        }
        String target = action.getTarget();
        if (!target.equals(change.sender()) && (target.startsWith("@") || target.equals(USERS_DEFAULT))) {
            values.put(target, findExtremeValue(action, target, true));
        }
        return action.isPermitted.test(new RegisterValues(values)) ? Outcome.HOLDS : Outcome.CANCELED_BY_TARGET_LEVEL;
    }

    /** Returns the highest or lowest value of {@code name} that a server could have had with the action's past, and without the action. */
    private long findExtremeValue(Action action, String name, boolean isHighest) {
        return history.listClosedSets(action.past, action.concurrent).stream()
                .map(events -> mergeValues(events).getValue(name))
                .reduce(isHighest ? Math::max : Math::min)
                .orElseThrow();
    }

    /** Returns whether a concurrent change, even an overridden one, promoted the target to the sender's level on its own side. */
    private boolean hasConcurrentPromotion(Action action) {
        String target = action.getTarget();
        long level = findExtremeValue(action, action.change.sender(), false);
        return writes.stream()
                .filter(other -> other.change.kind() == Kind.LEVEL && action.concurrent.get(other.node.index()))
                .filter(other -> other.isValid || other.isOverridden)
                .map(other -> history.graph.getEvent(other.node.index()))
                .anyMatch(event -> readLevel(event.getFrontierAfter(), target) >= level
                        && readLevel(event.getFrontierAfter(), target) > readLevel(event.getFrontierBefore(), target));
    }

    private long readLevel(int frontier, String entry) {
        PowerLevels levels = history.graph.getState(frontier).getPowerLevels();
        return entry.equals(USERS_DEFAULT) ? levels.getDefaultUserLevel() : levels.getUserLevel(entry);
    }

    /** Returns the indexes of {@code last} and its ancestors. */
    private BitSet selectPast(Node last) {
        return selectEvents(node -> node.index() == last.index() || last.past().get(node.index()));
    }

    private BitSet selectEvents(Predicate<Node> filter) {
        BitSet selected = new BitSet();
        history.nodes.stream().filter(filter).forEach(node -> selected.set(node.index()));
        return selected;
    }

    /** Gives each name the strictest value among the valid writes of {@code events} that no other follows. */
    private RegisterValues mergeValues(BitSet events) {
        return mergedValues.computeIfAbsent(events, _ -> {
            Map<String, List<Write>> heads = new HashMap<>();
            for (Write write : writes) {
                if (write.isValid && events.get(write.node.index())) {
                    for (String name : write.values.keySet()) {
                        List<Write> list = heads.computeIfAbsent(name, _ -> new ArrayList<>(2));
                        list.removeIf(head -> write.node.past().get(head.node.index()));
                        list.add(write);
                    }
                }
            }
            Map<String, Long> values = new HashMap<>();
            heads.forEach((name, list) -> list.stream()
                    .max(Comparator.<Write>comparingLong(head -> -head.getPriority(name))
                            .thenComparingInt(Write::depth)
                            .thenComparing(head -> head.node.event().id()))
                    .filter(winner -> !winner.isNull)
                    .ifPresent(winner -> values.put(name, winner.values.get(name))));
            return new RegisterValues(values);
        });
    }
}

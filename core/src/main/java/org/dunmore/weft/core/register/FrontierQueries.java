package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.event.EventTypes;

/** Queries about a frontier that do not resolve it. During a heal, most messages have a frontier of their own. */
public final class FrontierQueries {
    private static final int MAX_EXAMINED_WRITES = 16;

    private final RegisterGraph graph;
    private final OperationLists lists;
    private final Operations operations;

    public FrontierQueries(RegisterGraph graph) {
        this.graph = graph;
        lists = graph.lists;
        operations = graph.operations;
    }

    /** Returns true only if the resolution of {@code frontierEvents} has {@code sender} joined, with the level for a message of {@code type}. */
    public boolean permitsMessage(int[] frontierEvents, StateKey sender, String type) {
        int user = graph.subjects.findUser(sender);
        int joins = lists.getFirstList(user, ListKind.JOINS);
        if (joins == NONE
                || lists.getFirstList(user, ListKind.REMOVALS) != NONE
                || lists.getFirstList(user, ListKind.LEAVES) != NONE
                || type.equals(EventTypes.THIRD_PARTY_INVITE)) {
            return false;
        }
        int join = lists.getOperation(joins, 0);
        return hasOnlyValues(user, level -> level >= 0)
                && hasOnlyValues(Subjects.USERS_DEFAULT, level -> level >= 0)
                && hasOnlyValues(Subjects.EVENTS_DEFAULT, level -> level <= 0)
                && hasOnlyValues(graph.subjects.findSubject(LevelDelta.EVENTS, type), level -> level <= 0)
                && isIncluded(join, frontierEvents)
                && !hasConcurrentRevocation(join);
    }

    /** Returns a valid kick or ban of {@code target} outside the past of {@code frontierEvents} that {@code eventFilter} accepts, or -1. */
    public int findIgnoredRemoval(int[] frontierEvents, StateKey target, Resolution current, IntPredicate eventFilter) {
        int user = graph.subjects.findUser(target);
        for (int list = lists.getFirstList(user, ListKind.REMOVALS); list != NONE; list = lists.getNextList(list)) {
            for (int index = lists.getSize(list) - 1; index >= 0; index--) {
                int removal = lists.getOperation(list, index);
                int event = operations.getEvent(removal);
                if (isIncluded(removal, frontierEvents)) {
                    break;
                }
                if (current.events.contains(event)
                        && current.getStatus(removal) == OperationStatus.VALID
                        && eventFilter.test(event)) {
                    return event;
                }
            }
        }
        return NONE;
    }

    /** A claim counts too. Without one, no operation in the past of {@code join} gets a new rival, so the join is valid in every resolution. */
    private boolean hasConcurrentRevocation(int join) {
        for (int list = lists.getFirstList(Subjects.ROOM, ListKind.REMOVALS);
                list != NONE;
                list = lists.getNextList(list)) {
            if (!graph.isAncestor(join, lists.getOperation(list, 0))) {
                int ancestorCount = lists.countPrefix(list, write -> graph.isAncestor(write, join));
                if (ancestorCount < lists.getSize(list)
                        && !graph.isAncestor(join, lists.getOperation(list, ancestorCount))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isIncluded(int operation, int[] frontierEvents) {
        int event = operations.getEvent(operation);
        for (int element : frontierEvents) {
            graph.steps.addSteps(1);
            if (element == event || graph.ancestry.isAncestor(event, element)) {
                return true;
            }
        }
        return false;
    }

    /** Returns true only if {@code condition} holds for the value of each stored write of an entry. */
    boolean hasOnlyValues(int subject, LongPredicate condition) {
        int count = 0;
        for (int list = lists.getFirstList(subject, ListKind.VALUES); list != NONE; list = lists.getNextList(list)) {
            for (int index = 0; index < lists.getSize(list); index++) {
                if (++count > MAX_EXAMINED_WRITES
                        || !condition.test(operations.getValue(lists.getOperation(list, index)))) {
                    return false;
                }
            }
        }
        return true;
    }
}

package org.dunmore.weft.federation.salvage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.jspecify.annotations.Nullable;

/**
 * Completes a salvaged event whose parents' rows were destroyed, once a member has returned them. It tries candidates until
 * the event has its stored ID, for its {@code previous} and for at most one other parent.
 */
final class UnknownParents {
    /** A parent was a tip after {@code previous} was written, so it lies near that event. */
    private static final int MAX_DISTANCE = 1024;

    private UnknownParents() {}

    /** Returns {@code salvaged} itself if it is complete, or if no candidate fits. */
    static SalvagedEvent resolveParents(SalvagedEvent salvaged, @Nullable Room room) {
        Event event = salvaged.event();
        Origin origin = room == null || !event.getCitedIds().contains(EventId.ZERO)
                ? null
                : room.getChains().findOrigin(event.origin());
        if (room == null || origin == null) {
            return salvaged;
        }
        EventCodec codec = new EventCodec();
        long unknownCount =
                Arrays.stream(event.parents()).filter(EventId.ZERO::equals).count();
        int distance = unknownCount == 0 ? 0 : MAX_DISTANCE;
        return origin.getBranches().stream()
                .filter(branch -> unknownCount <= 1 && branch.getHeadSequence() == event.sequence() - 1)
                .flatMap(branch -> IntStream.range(
                                Math.max(0, branch.getHeadPosition() - distance),
                                Math.min(room.getLength(), branch.getHeadPosition() + distance + 1))
                        .mapToObj(position -> replaceParents(
                                event,
                                branch.getHeadId(),
                                room.getEvent(position).getId())))
                .filter(candidate -> SalvagedEvent.matchesId(candidate, codec))
                .findFirst()
                .map(salvaged::replaceEvent)
                .orElse(salvaged);
    }

    /** Returns {@code salvaged} with the one of {@code userIds}, and the parents, that give it its stored ID, or else itself. */
    static SalvagedEvent resolveSender(SalvagedEvent salvaged, Room room, List<String> userIds) {
        Event event = salvaged.event();
        EventCodec codec = new EventCodec();
        Origin origin = room.getChains().findOrigin(event.origin());
        return userIds.stream()
                .filter(userId -> origin != null
                        && Identifiers.isUserOfServer(
                                userId, origin.getCertificate().name()))
                .map(userId -> event.replaceBody(SalvagedEvent.replaceSender(event.body(), userId)))
                .map(candidate -> resolveParents(salvaged.replaceEvent(candidate), room))
                .filter(candidate -> SalvagedEvent.matchesId(candidate.event(), codec))
                .findFirst()
                .orElse(salvaged);
    }

    private static Event replaceParents(Event event, EventId previous, EventId parent) {
        EventId[] parents = Arrays.stream(event.parents())
                .map(id -> id.equals(EventId.ZERO) ? parent : id)
                .sorted()
                .toArray(EventId[]::new);
        return new Event(
                event.id(),
                event.format(),
                event.roomReference(),
                event.origin(),
                event.sequence(),
                previous,
                parents,
                event.timestamp(),
                event.body());
    }
}

package org.dunmore.weft.core.view;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>promotion chain</em> of an event: the power levels event that gave its sender the level for it, the one
 * that gave that event's sender the level, and so on (docs/history.md). The replay cancels an event with its chain, unless
 * a repair has copied the levels under another sender.
 */
final class Promotions {
    private record LevelQuery(StateEvent levelsEvent, String userId) {}

    /** About 1 MiB. */
    private static final int MAX_CACHED_QUERIES = 16_384;

    private final Room room;
    private final RightRevocations revocations;
    private final Map<LevelQuery, Optional<StateEvent>> lastChanges = new HashMap<>();

    Promotions(Room room, RightRevocations revocations) {
        this.room = room;
        this.revocations = revocations;
    }

    /**
     * Returns whether {@code filter} accepts a promotion in the chain of {@code event}, and a concurrent revocation of that
     * promotion's sender that is outside the past of {@code event}.
     *
     * @param requiredLevel the level that the sender of {@code event} needed
     */
    boolean hasRevokedPromotion(StoredEvent event, long requiredLevel, BiPredicate<StateEvent, StateEvent> filter) {
        StateGraph graph = room.getStateGraph();
        int frontier = event.getFrontierBefore();
        StateEvent levelsEvent = graph.getStateEvent(frontier, EventTypes.POWER_LEVELS, "");
        return Stream.iterate(
                        findPromotion(levelsEvent, event.getSender(), requiredLevel),
                        Objects::nonNull,
                        promotion -> findPromotion(promotion.getReplacedEvent(), promotion.getSender(), requiredLevel))
                .anyMatch(promotion -> revocations.hasConcurrentRevocation(
                        room.getEvent(promotion.getPosition()),
                        revocation ->
                                !graph.includesEvent(frontier, revocation) && filter.test(promotion, revocation)));
    }

    /** Returns whether only a repair has kept the sender's redact level from being canceled with its chain. */
    boolean hasCanceledRedactLevel(StoredEvent redaction) {
        PowerLevels levels = room.getState(redaction.getFrontierBefore()).getPowerLevels();
        // The first test reads no old levels, and nearly every redaction fails it.
        return levels.getUserLevel(redaction.getSender()) != PowerLevels.INFINITE
                && revocations.hasRevokedGrantor(redaction)
                && hasRevokedPromotion(
                        redaction,
                        levels.getRedactLevel(),
                        (promotion, revocation) ->
                                revocations.isEffective(revocation) && hasRepairBetween(promotion, revocation));
    }

    /** Returns whether the current lineage has a repair with {@code promotion} in its past, and without {@code revocation}. */
    private boolean hasRepairBetween(StateEvent promotion, StateEvent revocation) {
        StateGraph graph = room.getStateGraph();
        StateEvent current = room.getCurrentState().get(EventTypes.POWER_LEVELS, "");
        return current != null
                && Stream.iterate(
                                current.skipInLineage(
                                        event -> graph.includesEvent(event.getFrontierAfter(), revocation)),
                                event -> event != null && graph.includesEvent(event.getFrontierBefore(), promotion),
                                StateEvent::getReplacedEvent)
                        .anyMatch(event -> revocations.getRepairEvents().findRevocationId(event) != null);
    }

    /** Returns the newest event in the lineage of {@code levelsEvent} that raised a user from below {@code level}. */
    private @Nullable StateEvent findPromotion(@Nullable StateEvent levelsEvent, String userId, long level) {
        StateEvent change = findLastChange(levelsEvent, userId);
        while (change != null
                && (getLevel(change.getReplacedEvent(), userId) >= level || getLevel(change, userId) < level)) {
            change = findLastChange(change.getReplacedEvent(), userId);
        }
        return change;
    }

    private @Nullable StateEvent findLastChange(@Nullable StateEvent levelsEvent, String userId) {
        long level = getLevel(levelsEvent, userId);
        if (levelsEvent == null || level == PowerLevels.INFINITE) {
            return null;
        }
        StateEvent event = levelsEvent;
        while (event != null
                && !lastChanges.containsKey(new LevelQuery(event, userId))
                && getLevel(event.getReplacedEvent(), userId) == level) {
            event = event.getReplacedEvent();
        }
        Optional<StateEvent> change = event == null
                ? Optional.empty()
                : lastChanges.getOrDefault(new LevelQuery(event, userId), Optional.of(event));
        if (lastChanges.size() == MAX_CACHED_QUERIES) {
            lastChanges.clear();
        }
        lastChanges.put(new LevelQuery(levelsEvent, userId), change);
        return change.orElse(null);
    }

    private long getLevel(@Nullable StateEvent levelsEvent, String userId) {
        return room.getStateGraph().getPowerLevels(levelsEvent).getUserLevel(userId);
    }
}

package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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
 * that gave that event's sender the level, and so on (docs/spec/history.md). The replay cancels an event with its chain, unless
 * a repair has copied the levels under another sender.
 */
final class Promotions {
    private record LevelQuery(StateEvent levelsEvent, String userId, long level) {}

    /** About 1 MiB. */
    private static final int MAX_CACHED_QUERIES = 16_384;

    /** A search caches its result for every event at this distance, so that searches from older events are short too. */
    private static final int CHECKPOINT_INTERVAL = 64;

    private final Room room;
    private final RightRevocations revocations;
    private final Map<LevelQuery, Optional<StateEvent>> cachedPromotions = new HashMap<>();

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
        return streamChain(event, requiredLevel)
                .anyMatch(promotion -> revocations.hasConcurrentRevocation(
                        room.getEvent(promotion.getPosition()),
                        revocation ->
                                !graph.includesEvent(frontier, revocation) && filter.test(promotion, revocation)));
    }

    /** Returns whether a revocation, a dropped join or a raised threshold canceled a promotion in the chain of {@code event}. */
    boolean hasCanceledPromotion(StoredEvent event, long requiredLevel) {
        return hasRevokedPromotion(event, requiredLevel, (_, _) -> true)
                || streamChain(event, requiredLevel).anyMatch(promotion -> {
                    StoredEvent stored = room.getEvent(promotion.getPosition());
                    return !revocations.keepsJoin(stored)
                            || revocations.getMergedLevels(stored).getRequiredLevel(EventTypes.POWER_LEVELS, true)
                                    > getLevel(promotion.getReplacedEvent(), promotion.getSender());
                });
    }

    private Stream<StateEvent> streamChain(StoredEvent event, long requiredLevel) {
        StateEvent levelsEvent =
                room.getStateGraph().getStateEvent(event.getFrontierBefore(), EventTypes.POWER_LEVELS, "");
        return Stream.iterate(
                findPromotion(levelsEvent, event.getSender(), requiredLevel),
                Objects::nonNull,
                promotion -> findPromotion(promotion.getReplacedEvent(), promotion.getSender(), requiredLevel));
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
                        (promotion, revocation) -> revocations.isEffective(revocation, promotion.getSender())
                                && streamRepairsBetween(promotion, revocation)
                                        .findAny()
                                        .isPresent());
    }

    /** Returns the repairs in the current lineage of the key of {@code grant} that have it in their past, and not {@code revocation}. */
    Stream<StateEvent> streamRepairsBetween(StateEvent grant, StateEvent revocation) {
        StateEvent current = room.getCurrentState().get(grant.getType(), grant.getStateKey());
        StateEvent newest = current == null
                ? null
                : current.skipInLineage(
                        event -> room.getStateGraph().includesEvent(event.getFrontierAfter(), revocation));
        return revocations.getRepairEvents().streamRepairsAfter(newest, grant);
    }

    /** Returns the newest event in the lineage of {@code levelsEvent} that raised a user from below {@code level}. */
    private @Nullable StateEvent findPromotion(@Nullable StateEvent levelsEvent, String userId, long level) {
        if (getLevel(levelsEvent, userId) == PowerLevels.INFINITE) {
            return null;
        }
        List<LevelQuery> checkpoints = new ArrayList<>();
        Optional<StateEvent> promotion = Optional.empty();
        int distance = 0;
        for (StateEvent event = levelsEvent; event != null; event = event.getReplacedEvent()) {
            LevelQuery query = new LevelQuery(event, userId, level);
            if (distance++ % CHECKPOINT_INTERVAL == 0) {
                checkpoints.add(query);
            }
            if (cachedPromotions.containsKey(query)) {
                promotion = cachedPromotions.get(query);
                break;
            }
            if (getLevel(event, userId) >= level && getLevel(event.getReplacedEvent(), userId) < level) {
                promotion = Optional.of(event);
                break;
            }
        }
        if (cachedPromotions.size() + checkpoints.size() > MAX_CACHED_QUERIES) {
            cachedPromotions.clear();
        }
        for (LevelQuery checkpoint : checkpoints) {
            cachedPromotions.put(checkpoint, promotion);
        }
        return promotion.orElse(null);
    }

    private long getLevel(@Nullable StateEvent levelsEvent, String userId) {
        return room.getStateGraph().getPowerLevels(levelsEvent).getUserLevel(userId);
    }
}

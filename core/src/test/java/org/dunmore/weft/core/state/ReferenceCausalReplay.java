package org.dunmore.weft.core.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A direct transcription of the causal replay in docs/spec/resolution.md. */
final class ReferenceCausalReplay {
    private final Set<ReferenceEvent> fullSet;
    private final Map<String, ReferenceEvent> unconflicted;
    private final Map<String, ReferenceEvent> state;
    private final Set<ReferenceEvent> visited = new HashSet<>();
    private final Set<ReferenceEvent> decided = new HashSet<>();
    private final Set<ReferenceEvent> rejected = new HashSet<>();
    private final List<ReferenceEvent> written = new ArrayList<>();
    private final ReferenceEvent commonLevels;
    boolean rejectedLegacyEvent;

    ReferenceCausalReplay(Collection<ReferenceEvent> fullSet, Map<String, ReferenceEvent> unconflicted) {
        this.fullSet = new LinkedHashSet<>(fullSet);
        this.unconflicted = unconflicted;
        state = new TreeMap<>(unconflicted);
        commonLevels = fullSet.stream()
                .filter(event -> event.key.equals(ReferenceRules.POWER_LEVELS))
                .map(ReferenceEvent::getReplacedEvent)
                .filter(event -> event != null && !fullSet.contains(event))
                .max(ReferenceResolver.orderDescending(
                        event -> -Stream.iterate(event, Objects::nonNull, ReferenceEvent::getReplacedEvent)
                                .count()))
                .orElse(null);
    }

    Map<String, ReferenceEvent> replayEvents() {
        Map<ReferenceEvent, Long> ranks = new HashMap<>();
        Map<ReferenceEvent, Integer> deferralCounts = new HashMap<>();
        Set<String> readKeys = new HashSet<>(Set.of(ReferenceRules.POWER_LEVELS, ReferenceRules.JOIN_RULES));
        fullSet.stream().filter(ReferenceEvent::isPowerEvent).forEach(event -> {
            ranks.put(event, new ReferenceRules(event.create, event.authEvents).getLevel(event.sender));
            readKeys.add(ReferenceRules.getMemberKey(event.sender));
        });
        Comparator<ReferenceEvent> order = Comparator.comparing((ReferenceEvent event) -> !readKeys.contains(event.key))
                .thenComparing(ReferenceResolver.orderDescending(ranks::get));
        while (!ranks.isEmpty()) {
            ReferenceEvent next = Collections.min(ranks.keySet(), order);
            long level = readRules(next).getLevel(next.sender);
            if (level < ranks.get(next) && deferralCounts.merge(next, 1, Integer::sum) <= 4) {
                ranks.put(next, level);
            } else {
                visitEvent(next, true);
                ranks.keySet().removeAll(visited);
            }
        }
        visited.clear();
        rejected.retainAll(decided);
        ReferenceResolver.sortByMainline(
                        fullSet.stream().filter(event -> !event.isPowerEvent()).toList(),
                        getCurrentEvent(ReferenceRules.POWER_LEVELS))
                .forEach(event -> visitEvent(event, false));
        return state;
    }

    private void visitEvent(ReferenceEvent event, boolean isPowerPhase) {
        if (!visited.add(event)) {
            return;
        }
        event.authEvents.values().stream()
                .filter(fullSet::contains)
                .toList()
                .forEach(authEvent -> visitEvent(authEvent, isPowerPhase));
        if (!decided.contains(event)) {
            if (!event.event.isRoot() && !isAuthorized(event) && !unconflicted.containsValue(event)) {
                rejected.add(event);
                rejectedLegacyEvent |= event.isLegacy;
            }
            if (!isPowerPhase || event.isPowerEvent()) {
                decided.add(event);
                writeEvent(event);
            }
        }
        if (rejected.contains(event) && event.getReplacedEvent() != null) {
            fullSet.add(event.getReplacedEvent());
            visitEvent(event.getReplacedEvent(), isPowerPhase);
        }
    }

    private boolean isAuthorized(ReferenceEvent event) {
        ReferenceRules rules = readRules(event);
        return rules.isAuthorized(event)
                && (!event.key.equals(ReferenceRules.POWER_LEVELS) || rules.isReversionAuthorized(event));
    }

    private void writeEvent(ReferenceEvent event) {
        if (!rejected.contains(event)
                && !unconflicted.containsKey(event.key)
                && written.stream()
                        .noneMatch(other -> other.key.equals(event.key) && other.ancestors.contains(event))) {
            written.add(event);
            state.put(event.key, event);
        }
    }

    private ReferenceEvent getCurrentEvent(String key) {
        return state.getOrDefault(key, key.equals(ReferenceRules.POWER_LEVELS) ? commonLevels : null);
    }

    private ReferenceRules readRules(ReferenceEvent event) {
        Map<String, ReferenceEvent> authState = new HashMap<>();
        for (String key : event.selectAuthKeys()) {
            ReferenceEvent own = findReadableEvent(event.authEvents.get(key), event);
            ReferenceEvent candidate = findReadableEvent(getCurrentEvent(key), event);
            authState.compute(
                    key,
                    (_, _) ->
                            candidate == null || (own != null && own.ancestors.contains(candidate)) ? own : candidate);
        }
        return new ReferenceRules(event.create, authState);
    }

    private ReferenceEvent findReadableEvent(ReferenceEvent start, ReferenceEvent reader) {
        return Stream.iterate(start, Objects::nonNull, ReferenceEvent::getReplacedEvent)
                .filter(event ->
                        !rejected.contains(event) && !event.equals(reader) && !event.ancestors.contains(reader))
                .findFirst()
                .orElse(null);
    }
}

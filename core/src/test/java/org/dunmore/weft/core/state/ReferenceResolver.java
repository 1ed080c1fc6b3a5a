package org.dunmore.weft.core.state;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** A direct transcription of the full conflicted set and the legacy replay in docs/spec/resolution.md. */
final class ReferenceResolver {
    private ReferenceResolver() {}

    static Map<String, ReferenceEvent> resolveStates(
            List<Map<String, ReferenceEvent>> states, List<ReferenceEvent> history, boolean isLegacy) {
        Map<String, ReferenceEvent> unconflicted = new TreeMap<>();
        Set<ReferenceEvent> conflicted = new LinkedHashSet<>();
        for (Map<String, ReferenceEvent> state : states) {
            state.forEach((key, event) -> {
                if (states.stream().allMatch(other -> event.equals(other.get(key)))) {
                    unconflicted.put(key, event);
                } else {
                    conflicted.add(event);
                }
            });
        }
        Set<ReferenceEvent> fullSet = findFullConflictedSet(states, conflicted);
        if (!isLegacy) {
            ReferenceCausalReplay replay = new ReferenceCausalReplay(fullSet, unconflicted);
            Map<String, ReferenceEvent> state = replay.replayEvents();
            return replay.rejectedLegacyEvent ? new ReferenceCausalReplay(history, unconflicted).replayEvents() : state;
        }
        Set<ReferenceEvent> powerPhase = findAuthChain(
                fullSet.stream().filter(ReferenceEvent::isPowerEvent).toList());
        powerPhase.retainAll(fullSet);
        fullSet.removeAll(powerPhase);

        Map<String, ReferenceEvent> resolved = new TreeMap<>();
        while (!powerPhase.isEmpty()) {
            ReferenceEvent next = powerPhase.stream()
                    .filter(event -> Collections.disjoint(event.authEvents.values(), powerPhase))
                    .min(orderDescending(
                            event -> new ReferenceRules(event.create, event.authEvents).getLevel(event.sender)))
                    .orElseThrow();
            powerPhase.remove(next);
            applyEvent(next, resolved);
        }
        sortByMainline(fullSet, resolved.get(ReferenceRules.POWER_LEVELS))
                .forEach(event -> applyEvent(event, resolved));
        resolved.putAll(unconflicted);
        return resolved;
    }

    static List<ReferenceEvent> sortByMainline(Collection<ReferenceEvent> events, ReferenceEvent powerLevels) {
        List<ReferenceEvent> mainline = listMainline(powerLevels);
        return events.stream()
                .sorted(orderDescending(
                        event -> listMainline(event.authEvents.get(ReferenceRules.POWER_LEVELS)).stream()
                                .filter(mainline::contains)
                                .mapToLong(mainline::indexOf)
                                .findFirst()
                                .orElse(Long.MAX_VALUE)))
                .toList();
    }

    private static Set<ReferenceEvent> findFullConflictedSet(
            List<Map<String, ReferenceEvent>> states, Set<ReferenceEvent> conflicted) {
        Set<ReferenceEvent> fullSet = new LinkedHashSet<>(conflicted);
        List<Set<ReferenceEvent>> chains =
                states.stream().map(state -> findAuthChain(state.values())).toList();
        chains.stream()
                .flatMap(Set::stream)
                .filter(event -> !chains.stream().allMatch(chain -> chain.contains(event)))
                .forEach(fullSet::add);
        findAuthChain(conflicted).stream()
                .filter(event -> !Collections.disjoint(findAuthChain(List.of(event)), conflicted))
                .forEach(fullSet::add);
        return fullSet;
    }

    private static Set<ReferenceEvent> findAuthChain(Collection<ReferenceEvent> events) {
        Set<ReferenceEvent> chain = new LinkedHashSet<>();
        Deque<ReferenceEvent> pending = new ArrayDeque<>(events);
        while (!pending.isEmpty()) {
            ReferenceEvent event = pending.pop();
            if (chain.add(event)) {
                pending.addAll(event.authEvents.values());
            }
        }
        return chain;
    }

    static List<ReferenceEvent> listMainline(ReferenceEvent powerLevels) {
        return Stream.iterate(powerLevels, Objects::nonNull, event -> event.authEvents.get(ReferenceRules.POWER_LEVELS))
                .toList();
    }

    static Comparator<ReferenceEvent> orderDescending(Function<ReferenceEvent, Long> primaryKey) {
        return Comparator.comparing(primaryKey, Comparator.<Long>reverseOrder())
                .thenComparingLong(event -> event.event.timestamp())
                .thenComparing(event -> event.event.id());
    }

    private static void applyEvent(ReferenceEvent event, Map<String, ReferenceEvent> state) {
        Map<String, ReferenceEvent> authState = new TreeMap<>(event.authEvents);
        authState.putAll(state);
        if (new ReferenceRules(event.create, authState).isAuthorized(event)) {
            state.put(event.key, event);
        }
    }
}

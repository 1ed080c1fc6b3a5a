package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** P6 as "What it guarantees" in docs/spec/resolution.md states it, for the state before one event that is not legacy. */
final class SurvivalProperty {
    /** Each list has ancestors before their descendants. */
    private final Map<String, List<ReferenceEvent>> changesByKey;

    private final Set<ReferenceEvent> contested = new HashSet<>();
    private final Set<ReferenceEvent> resetDependent = new HashSet<>();

    private SurvivalProperty(List<ReferenceEvent> changes) {
        changesByKey = changes.stream().collect(Collectors.groupingBy(event -> event.key));
    }

    static void assertUncontestedChangesSurvive(ReferenceEvent merge) {
        List<ReferenceEvent> changes = merge.ancestors.stream()
                .filter(ReferenceEvent::isAcceptedState)
                .sorted(Comparator.comparingInt(event -> event.ancestors.size()))
                .toList();
        SurvivalProperty property = new SurvivalProperty(changes);
        changes.forEach(event -> property.checkChange(event, merge.stateBefore.get(event.key)));
    }

    private void checkChange(ReferenceEvent event, ReferenceEvent resolved) {
        if (hasConcurrentChange(event, event.key)
                || event.selectAuthKeys().stream().anyMatch(key -> hasConcurrentChange(event, key))
                || hasLatestAncestorIn(event, contested)) {
            contested.add(event);
        } else if (isAlwaysAuthorized(event, event.selectAuthKeys(), new HashMap<>())) {
            assertThat(resolved != null && (resolved.equals(event) || resolved.ancestors.contains(event)))
                    .as("the uncontested change of %s survives", event.key)
                    .isTrue();
        } else {
            assertThat(event.isLegacy || hasLatestAncestorIn(event, resetDependent))
                    .as("the change of %s depends on a reset only through a legacy event", event.key)
                    .isTrue();
            resetDependent.add(event);
        }
    }

    private boolean hasConcurrentChange(ReferenceEvent event, String key) {
        return changesByKey.getOrDefault(key, List.of()).stream()
                .anyMatch(other ->
                        !other.equals(event) && !other.ancestors.contains(event) && !event.ancestors.contains(other));
    }

    /** Returns whether {@code events} has the latest ancestor of {@code event} with one of the keys that it reads. */
    private boolean hasLatestAncestorIn(ReferenceEvent event, Set<ReferenceEvent> events) {
        return event.selectAuthKeys().stream()
                .map(key -> listAncestors(event, key))
                .anyMatch(ancestors -> !ancestors.isEmpty() && events.contains(ancestors.getLast()));
    }

    /** Returns whether {@code authState} authorizes {@code event} with every combination of candidates for {@code keys}. */
    private boolean isAlwaysAuthorized(ReferenceEvent event, List<String> keys, Map<String, ReferenceEvent> authState) {
        if (keys.isEmpty()) {
            return event.event.isRoot() || new ReferenceRules(event.create, authState).isAuthorized(event);
        }
        return listCandidates(event, keys.getFirst()).stream().allMatch(candidate -> {
            authState.compute(keys.getFirst(), (_, _) -> candidate);
            return isAlwaysAuthorized(event, keys.subList(1, keys.size()), authState);
        });
    }

    /** Without a state reset, the only candidate is the auth event. Null stands for an absent event. */
    private List<ReferenceEvent> listCandidates(ReferenceEvent event, String key) {
        ReferenceEvent oldest = event.authEvents.get(key);
        while (contested.contains(oldest) || resetDependent.contains(oldest)) {
            oldest = oldest.getReplacedEvent();
        }
        List<ReferenceEvent> candidates = new ArrayList<>(listAncestors(event, key));
        if (oldest == null) {
            candidates.add(null);
        } else {
            candidates.removeAll(oldest.ancestors);
        }
        return candidates;
    }

    private List<ReferenceEvent> listAncestors(ReferenceEvent event, String key) {
        return changesByKey.getOrDefault(key, List.of()).stream()
                .filter(event.ancestors::contains)
                .toList();
    }
}

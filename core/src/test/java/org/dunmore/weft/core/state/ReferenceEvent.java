package org.dunmore.weft.core.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import tools.jackson.databind.JsonNode;

/** An event with its verdict and state, computed from the definitions with no index and no cache. */
final class ReferenceEvent {
    final Event event;
    final String sender;
    final String type;
    final String stateKey;
    final String key;
    final JsonNode content;
    final List<ReferenceEvent> parents;
    final Set<ReferenceEvent> ancestors = new LinkedHashSet<>();
    final List<ReferenceEvent> frontier;
    final Map<String, ReferenceEvent> stateBefore;
    final Map<String, ReferenceEvent> stateAfter;
    final Map<String, ReferenceEvent> authEvents = new LinkedHashMap<>();
    final ReferenceEvent create;
    final boolean isLegacy;
    final boolean followsCreate;
    final boolean isAuthorized;

    /** @param rankedState the state before the event in a ranked room, which has no reference here, or else null */
    ReferenceEvent(Event event, List<ReferenceEvent> parents, Map<String, ReferenceEvent> rankedState) {
        this.event = event;
        this.parents = parents;
        sender = event.body().sender();
        type = event.body().type();
        stateKey = event.body().stateKey();
        key = type + "|" + stateKey;
        content = Json.MAPPER.readTree(event.body().content());
        create = parents.isEmpty() ? this : parents.getFirst().create;
        for (ReferenceEvent parent : parents) {
            ancestors.add(parent);
            ancestors.addAll(parent.ancestors);
        }
        List<ReferenceEvent> accepted =
                ancestors.stream().filter(ReferenceEvent::isAcceptedState).toList();
        frontier = accepted.stream()
                .filter(candidate -> accepted.stream().noneMatch(other -> other.ancestors.contains(candidate)))
                .toList();
        isLegacy = rankedState == null
                && event.format() == Event.LEGACY_FORMAT
                && parents.stream().allMatch(parent -> parent.isLegacy);
        stateBefore = rankedState == null ? resolveFrontier(accepted) : rankedState;
        followsCreate = stateBefore.keySet().equals(Set.of(ReferenceRules.CREATE));
        for (String authKey : selectAuthKeys()) {
            if (stateBefore.containsKey(authKey)) {
                authEvents.put(authKey, stateBefore.get(authKey));
            }
        }
        isAuthorized = parents.isEmpty() || new ReferenceRules(create, stateBefore).isAuthorized(this);
        stateAfter = new TreeMap<>(stateBefore);
        if (isAcceptedState()) {
            stateAfter.put(key, this);
        }
    }

    private Map<String, ReferenceEvent> resolveFrontier(List<ReferenceEvent> accepted) {
        return !isLegacy && frontier.stream().anyMatch(element -> element.isLegacy)
                ? new ReferenceCausalReplay(accepted, Map.of()).replayEvents()
                : ReferenceResolver.resolveStates(
                        frontier.stream().map(element -> element.stateAfter).toList(), accepted, isLegacy);
    }

    boolean isAcceptedState() {
        return isAuthorized && stateKey != null;
    }

    ReferenceEvent getReplacedEvent() {
        return stateBefore.get(key);
    }

    String getMembership() {
        return content.path("membership").asString("");
    }

    boolean isPowerEvent() {
        return List.of(EventTypes.POWER_LEVELS, EventTypes.JOIN_RULES, EventTypes.SEAL)
                        .contains(type)
                || (getMembership().matches("leave|ban") && !sender.equals(stateKey));
    }

    List<String> selectAuthKeys() {
        List<String> keys = new ArrayList<>(List.of(ReferenceRules.POWER_LEVELS, ReferenceRules.getMemberKey(sender)));
        if (type.equals(EventTypes.MEMBER) || type.equals(EventTypes.SEAL)) {
            keys.add(key);
        }
        if (getMembership().matches("join|invite|knock")) {
            keys.add(ReferenceRules.JOIN_RULES);
        }
        return keys;
    }
}

package org.dunmore.weft.server.client.sync;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code required_state} of one list or subscription. Equal values are one object, so that connections share it. */
final class RequiredState {
    private static final String WILDCARD = "*";
    private static final String LAZY_MEMBERS = "$LAZY";
    private static final int MAX_ENTRIES = 256;
    private static final int ENTRY_BYTES = 192;
    private static final Interner<RequiredState> INTERNER = Interner.newWeakInterner();

    private final Map<String, Set<String>> keysByType;
    private final int hash;
    private final int retainedBytes;

    private RequiredState(Map<String, Set<String>> keysByType, int retainedBytes) {
        this.keysByType = keysByType;
        this.retainedBytes = retainedBytes;
        hash = keysByType.hashCode();
    }

    static RequiredState fromJson(JsonFields config, String userId) {
        Map<String, Set<String>> keysByType = new HashMap<>();
        int retainedBytes = 0;
        for (JsonNode pair :
                SlidingRequest.getPairs(config, "required_state", MAX_ENTRIES, JsonNode::isString, "strings")) {
            String type = pair.get(0).stringValue();
            String stateKey = pair.get(1).stringValue();
            keysByType.computeIfAbsent(type, _ -> new HashSet<>(2)).add(stateKey.equals("$ME") ? userId : stateKey);
            retainedBytes += ENTRY_BYTES + type.length() + stateKey.length();
        }
        return INTERNER.intern(new RequiredState(keysByType, retainedBytes));
    }

    /** With lazy loading, every member matches, and {@link StateUpdate} selects among them. */
    boolean matchesKey(String type, String stateKey) {
        return getKeys(type).contains(stateKey)
                || getKeys(WILDCARD).contains(stateKey)
                || matchesAllKeys(type)
                || (type.equals(EventTypes.MEMBER) && getKeys(type).contains(LAZY_MEMBERS));
    }

    /** Beside {@code ["*","*"]}, the entries for a type restrict that type. */
    boolean matchesAllKeys(String type) {
        return keysByType.getOrDefault(type, getKeys(WILDCARD)).contains(WILDCARD);
    }

    Stream<String> streamNamedMembers() {
        return Stream.concat(getKeys(EventTypes.MEMBER).stream(), getKeys(WILDCARD).stream());
    }

    int estimateRetainedBytes() {
        return retainedBytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RequiredState state && keysByType.equals(state.keysByType);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    private Set<String> getKeys(String type) {
        return keysByType.getOrDefault(type, Set.of());
    }
}

package org.dunmore.weft.federation.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.Protocol;

/**
 * Predicts a peer's features, because a connection links all rooms before the peer's {@code Hello} arrives. A wrong
 * prediction costs one further connection.
 */
final class FeaturePredictor {
    private static final Set<String> OWN_FEATURES = Set.copyOf(Protocol.FEATURES);

    private final Map<Peer, Set<String>> featuresByPeer = new HashMap<>();
    private Set<String> commonFeatures = OWN_FEATURES;

    /** Returns the last features of {@code peer} or, before its first {@code Hello}, those that all others have named. */
    Set<String> predictFeatures(Peer peer) {
        return featuresByPeer.isEmpty() ? Set.of() : featuresByPeer.getOrDefault(peer, commonFeatures);
    }

    /** Records the {@code names} in a {@code Hello}, and returns them as a set. */
    Set<String> recordFeatures(Peer peer, List<String> names) {
        Set<String> features = Set.copyOf(names);
        featuresByPeer.put(peer, intersectSets(OWN_FEATURES, features));
        commonFeatures = intersectSets(commonFeatures, features);
        return features;
    }

    private static Set<String> intersectSets(Set<String> first, Set<String> second) {
        return second.containsAll(first)
                ? first
                : first.stream().filter(second::contains).collect(Collectors.toUnmodifiableSet());
    }
}

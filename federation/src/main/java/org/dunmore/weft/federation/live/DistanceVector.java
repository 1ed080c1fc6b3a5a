package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;

/**
 * The shortest distances to members of type {@code M} over links of type {@code L}. A report's entry is a member's hash
 * plus its distance. Adding a report takes time linear in its size.
 */
final class DistanceVector<M, L> {
    /** Ends the circulation of a lost member's entry in a cycle of links. */
    static final int MAX_DISTANCE = 16;

    /** A bucket is wider than {@link #MAX_DISTANCE}, so the entries of a member lie in at most two. */
    private static final int BUCKET_SHIFT = 5;

    private static final int UNREACHABLE = Integer.MAX_VALUE;

    /** {@code otherDistance} is the shortest over any link but {@code link}. */
    private record Route<L>(L link, int distance, int otherDistance) {}

    private final ToIntFunction<M> getHash;
    private final Map<Integer, List<M>> membersByBucket = new HashMap<>();
    private final Map<M, Route<L>> routes = new HashMap<>();

    DistanceVector(Collection<M> members, ToIntFunction<M> getHash) {
        this.getHash = getHash;
        for (M member : members) {
            int hash = getHash.applyAsInt(member);
            for (int bucket : Set.copyOf(List.of(hash >> BUCKET_SHIFT, (hash + MAX_DISTANCE) >> BUCKET_SHIFT))) {
                membersByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>(1)).add(member);
            }
        }
    }

    /** Adds the entries of {@code report} from {@code minDistance} to {@code maxDistance}. Distance 0 counts as 1. */
    void addReport(L link, Set<Integer> report, int minDistance, int maxDistance) {
        for (int entry : report) {
            for (M member : membersByBucket.getOrDefault(entry >> BUCKET_SHIFT, List.of())) {
                int distance = entry - getHash.applyAsInt(member);
                if (distance >= minDistance && distance <= Math.min(maxDistance, MAX_DISTANCE)) {
                    addRoute(link, member, Math.max(1, distance));
                }
            }
        }
    }

    void addRoute(L link, M member, int distance) {
        Route<L> best = routes.get(member);
        if (best == null) {
            routes.put(member, new Route<>(link, distance, UNREACHABLE));
        } else if (distance < best.distance) {
            routes.put(
                    member, new Route<>(link, distance, link.equals(best.link) ? best.otherDistance : best.distance));
        } else if (distance < best.otherDistance && !link.equals(best.link)) {
            routes.put(member, new Route<>(best.link, best.distance, distance));
        }
    }

    Set<M> getReachableMembers() {
        return routes.keySet();
    }

    /** Passes each member that a link other than {@code excludedLink} reaches to {@code action}, with that distance. */
    void forEachDistance(L excludedLink, ObjIntConsumer<M> action) {
        routes.forEach((member, route) -> {
            int distance = route.link.equals(excludedLink) ? route.otherDistance : route.distance;
            if (distance != UNREACHABLE) {
                action.accept(member, distance);
            }
        });
    }
}

package org.dunmore.weft.federation.runtime;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Set;
import java.util.stream.Collectors;

/** What a node and its driver tell each other to batch live events. See journal/batching.md. */
public final class BatchPolicy {
    /** In a room with more tips, delay would add parents to new events, which every later import pays for. */
    private static final int MAX_TIP_COUNT = 6;

    /** A connection with fewer packs in a sample would save less than changing its mode costs. */
    private static final int MIN_SCORE = 2;

    /** A delay before a relay adds to the delays of all servers behind it. */
    private static final int RELAY_WEIGHT = 8;

    /** By connection ID: the number of packs, less a weight for those that should not wait. */
    private final Long2IntOpenHashMap scores = new Long2IntOpenHashMap();

    private long sendIntervalMillis;

    /** Returns the least time between two batches of live events on one connection. */
    public long getSendIntervalMillis() {
        return sendIntervalMillis;
    }

    public void setSendIntervalMillis(long millis) {
        sendIntervalMillis = millis;
    }

    /** Records a pack that left its room with {@code tipCount} tips, and goes on to {@code relayCount} peers. */
    public void recordImport(long connectionId, int relayCount, int tipCount) {
        scores.addTo(connectionId, tipCount > MAX_TIP_COUNT ? -RELAY_WEIGHT : 1 - RELAY_WEIGHT * relayCount);
    }

    public void removeConnection(long connectionId) {
        scores.remove(connectionId);
    }

    /** Returns the connections that were the last hop of most of their packs since the previous call, or none if their scores add up to less than {@code minScore}. */
    public Set<Long> takeLastHopConnectionIds(int minScore) {
        Set<Long> connectionIds = scores.keySet().longStream().filter(id -> scores.get(id) >= MIN_SCORE).boxed()
                .collect(Collectors.toSet());
        int totalScore = connectionIds.stream().mapToInt(id -> scores.get(id.longValue())).sum();
        scores.clear();
        return totalScore >= minScore ? connectionIds : Set.of();
    }
}

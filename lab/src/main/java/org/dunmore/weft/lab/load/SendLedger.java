package org.dunmore.weft.lab.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** The events that this host's honest servers confirmed, by origin and room. Thread-safe. */
public final class SendLedger {
    /**
     * An event that its origin confirmed.
     *
     * @param shownCount the length of the timeline of the origin's observer before a message's first request, else 0
     */
    public record Confirmation(
            int room, int origin, EventId id, long sentMicros, long confirmedMicros, int shownCount) {}

    private record Chain(int room, int origin) {}

    /** Each list is in order of confirmation. */
    private final Map<Chain, List<Confirmation>> chains = new HashMap<>();

    synchronized void addConfirmation(Confirmation confirmation) {
        chains.computeIfAbsent(new Chain(confirmation.room, confirmation.origin), _ -> new ArrayList<>())
                .add(confirmation);
    }

    /** Returns the event that {@code origin} confirmed {@code distance} before its latest, or its first, or null. */
    synchronized @Nullable EventId findRecentEvent(int room, int origin, int distance) {
        List<Confirmation> chain = chains.get(new Chain(room, origin));
        return chain == null ? null : chain.get(Math.max(0, chain.size() - 1 - distance)).id;
    }

    /** Removes the events of {@code origins}, whose disks no longer prove that any server holds them. */
    public synchronized void removeOrigins(Set<Integer> origins) {
        chains.keySet().removeIf(chain -> origins.contains(chain.origin));
    }

    /**
     * Returns, for each origin and room, every event that can be the last in its chain among those confirmed before
     * {@code beforeMicros}. A client cannot know the order of concurrent sends, so only an event that was confirmed
     * before another was sent is left out.
     */
    public synchronized List<Confirmation> findLastEvents(long beforeMicros) {
        List<Confirmation> lastEvents = new ArrayList<>();
        for (List<Confirmation> chain : chains.values()) {
            long latestSentMicros = Long.MIN_VALUE;
            for (Confirmation confirmation : chain.reversed()) {
                if (confirmation.confirmedMicros < latestSentMicros) {
                    break;
                }
                if (confirmation.confirmedMicros < beforeMicros) {
                    lastEvents.add(confirmation);
                    latestSentMicros = Math.max(latestSentMicros, confirmation.sentMicros);
                }
            }
        }
        return lastEvents;
    }
}

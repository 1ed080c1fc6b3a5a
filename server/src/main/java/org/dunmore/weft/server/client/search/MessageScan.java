package org.dunmore.weft.server.client.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Relation;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds one page of the newest matching events by reading the blocks of the logs that {@link BlockFilters} admit. */
public final class MessageScan {
    /** The searched content property of each event type. */
    public static final Map<String, String> PROPERTIES_BY_TYPE =
            Map.of(EventTypes.MESSAGE, "body", "m.room.name", "name", "m.room.topic", "topic");

    /** After this many matches, the text of an event that cannot be on the page is not read. */
    private static final int MAX_COUNTED_MATCHES = 1000;

    private static final String EDIT_MARKER = "* ";
    private static final int ROWS_PER_CLOCK_READ = 16;

    private final BlockFilters filters;
    private final SearchTerms terms;
    private final Set<String> properties;
    private final int limit;
    private final @Nullable SearchHit upperBound;
    private final ArrayDeque<Room> rooms;
    private final PriorityQueue<SearchHit> hits = new PriorityQueue<>();
    private int endPosition = Integer.MAX_VALUE;
    private int matchCount;

    /** The read whose fetch the scan is waiting for, or has waited for in vain. */
    private @Nullable EvictedContentException lastMiss;

    /** Whether the scan passes evicted events without reading them. */
    private boolean skipsEvictedEvents;

    /** The newest event below {@link #upperBound} that was passed unread. No older hit may precede it in a response. */
    private @Nullable SearchHit newestSkipped;

    /** {@code upperBound} is the last hit of the previous page, or null. */
    public MessageScan(
            List<Room> rooms,
            BlockFilters filters,
            SearchTerms terms,
            Set<String> properties,
            int limit,
            @Nullable SearchHit upperBound) {
        this.rooms = new ArrayDeque<>(terms.getWords().isEmpty() ? List.of() : rooms);
        this.filters = filters;
        this.terms = terms;
        this.properties = properties;
        this.limit = limit;
        this.upperBound = upperBound;
    }

    /** Returns the room of the next slice, or null when the scan is complete. */
    public @Nullable Room findCurrentRoom() {
        return rooms.peek();
    }

    /** Reads the current room until {@code deadlineNanos}. {@code visibility} tests the position of each match. */
    public void scanSlice(IntPredicate visibility, long deadlineNanos) {
        Room room = rooms.element();
        room.getEvictedHistory().requireCompleteLog();
        endPosition = Math.min(endPosition, room.getLength());
        while (endPosition > 0) {
            if (endPosition % BlockFilters.BLOCK_EVENT_COUNT == 0
                    && !filters.mayMatchBlock(room, endPosition / BlockFilters.BLOCK_EVENT_COUNT - 1, terms)) {
                endPosition -= BlockFilters.BLOCK_EVENT_COUNT;
                if (System.nanoTime() - deadlineNanos > 0) {
                    return;
                }
                continue;
            }
            StoredEvent event = room.getEvent(endPosition - 1);
            // The position advances only after the read, which is repeated if it meets evicted history.
            boolean candidate = visitEvent(room, event, visibility);
            endPosition--;
            if ((candidate || endPosition % ROWS_PER_CLOCK_READ == 0) && System.nanoTime() - deadlineNanos > 0) {
                return;
            }
        }
        rooms.remove();
        endPosition = Integer.MAX_VALUE;
    }

    /** Returns whether the event's text was parsed. */
    private boolean visitEvent(Room room, StoredEvent event, IntPredicate visibility) {
        if (skipsEvictedEvents && event.isEvicted()) {
            SearchHit skipped = new SearchHit(event.getTimestamp(), room.getNumber(), event.getPosition());
            if (PROPERTIES_BY_TYPE.containsKey(event.getType())
                    && isBelowBound(skipped)
                    && (newestSkipped == null || skipped.compareTo(newestSkipped) > 0)) {
                newestSkipped = skipped;
            }
            return false;
        }
        try {
            boolean candidate = isCandidate(event);
            if (candidate && matchesBody(event.getBody()) && visibility.test(event.getPosition())) {
                addMatch(new SearchHit(event.getTimestamp(), room.getNumber(), event.getPosition()));
            }
            return candidate;
        } catch (EvictedContentException e) {
            lastMiss = e;
            throw e;
        }
    }

    /** Makes the rest of the scan pass evicted events, if {@code failure} is its own failed fetch. Returns whether it is. */
    public boolean skipEvictedEvents(Throwable failure) {
        skipsEvictedEvents = failure.equals(lastMiss);
        return skipsEvictedEvents;
    }

    /**
     * Returns the hits, the newest first. One beyond the limit shows that another page exists. Throws {@link
     * EvictedContentException} if a skipped event may be the first of them.
     */
    public List<SearchHit> listHits() {
        List<SearchHit> result = hits.stream()
                .filter(hit -> newestSkipped == null || hit.compareTo(newestSkipped) > 0)
                .sorted(Comparator.reverseOrder())
                .toList();
        if (result.isEmpty() && hasSkippedEvents()) {
            throw requireNonNull(lastMiss);
        }
        return result;
    }

    /** Returns whether an unread event may follow {@link #listHits}, so that the page is not the last. */
    public boolean hasSkippedEvents() {
        return newestSkipped != null;
    }

    /** Returns null if the scan has skipped events. */
    public @Nullable Integer getMatchCount() {
        return skipsEvictedEvents ? null : Math.min(matchCount, MAX_COUNTED_MATCHES);
    }

    private boolean isBelowBound(SearchHit hit) {
        return upperBound == null || hit.compareTo(upperBound) < 0;
    }

    private boolean isCandidate(StoredEvent event) {
        if ((matchCount >= MAX_COUNTED_MATCHES && !mayBeOnPage(event.getTimestamp()))
                || (event.isEvicted() && !PROPERTIES_BY_TYPE.containsKey(event.getType()))) {
            return false;
        }
        PackedBody body = event.getPackedBody();
        return terms.mayMatchJson(body.buffer(), body.textOffset(), body.textLength());
    }

    private void addMatch(SearchHit hit) {
        matchCount++;
        if (isBelowBound(hit)) {
            hits.add(hit);
            if (hits.size() > limit + 1) {
                hits.remove();
            }
        }
    }

    private boolean mayBeOnPage(long timestamp) {
        return (upperBound == null || timestamp <= upperBound.timestamp())
                && (hits.size() <= limit || timestamp >= hits.element().timestamp());
    }

    private boolean matchesBody(EventBody body) {
        String property = PROPERTIES_BY_TYPE.get(body.type());
        return property != null && properties.contains(property) && terms.matchesText(readText(body, property));
    }

    /** An edit's own {@code body} is a fallback for older clients, and need not have the new text. Its marker is no text. */
    static String readText(EventBody body, String property) {
        JsonNode content = Contents.parseContent(body);
        String text = content.path(property).stringValue("");
        return body.stateKey() == null
                        && content.at("/m.relates_to/rel_type").stringValue("").equals(Relation.REPLACE)
                ? text.substring(text.startsWith(EDIT_MARKER) ? EDIT_MARKER.length() : 0) + "\n"
                        + content.path("m.new_content").path(property).stringValue("")
                : text;
    }
}

package org.dunmore.weft.server.client.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiPredicate;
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

/** Finds one page of the newest matching events by reading the blocks that {@link BlockFilters} admit, the newest of all rooms first. See journal/large-histories.md. */
public final class MessageScan {
    /** The searched content property of each event type. */
    public static final Map<String, String> PROPERTIES_BY_TYPE =
            Map.of(EventTypes.MESSAGE, "body", "m.room.name", "name", "m.room.topic", "topic");

    /** After this many matches, the text of an event that cannot be on the page is not read. */
    private static final int MAX_COUNTED_MATCHES = 1000;

    /** A page ends early after this work, in events read, which takes about half a second. */
    static final int MAX_PAGE_WORK = 400_000;

    /** The work of testing a block's filter. */
    private static final int FILTER_WORK = 12;

    /** The work of an event whose text is parsed. */
    private static final int PARSE_WORK = 8;

    private static final String EDIT_MARKER = "* ";
    private static final int ROWS_PER_CLOCK_READ = 16;

    private final BlockFilters filters;
    private final SearchTerms terms;
    private final Set<String> properties;
    private final int limit;
    private final @Nullable SearchHit upperBound;
    private final ArrayDeque<Room> unqueuedRooms;
    private final PriorityQueue<BlockQueue> queues =
            new PriorityQueue<>(Comparator.comparingLong(BlockQueue::getRank).reversed());
    private final PriorityQueue<SearchHit> hits = new PriorityQueue<>();
    private long remainingWork;

    /** The next event of the first queue's block is before this position, or -1 if that block has not begun. */
    private int endPosition = -1;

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
            @Nullable SearchHit upperBound,
            long maxWork) {
        remainingWork = maxWork;
        unqueuedRooms = new ArrayDeque<>(terms.getWords().isEmpty() ? List.of() : rooms);
        this.filters = filters;
        this.terms = terms;
        this.properties = properties;
        this.limit = limit;
        this.upperBound = upperBound;
    }

    /** Returns whether the page is settled, and the count is too or has no work left. */
    public boolean isComplete() {
        if (!unqueuedRooms.isEmpty() || endPosition >= 0) {
            return false;
        }
        if (queues.isEmpty()) {
            return true;
        }
        long rank = queues.element().getRank();
        boolean isPageSettled = rank == BlockQueue.COUNT_ONLY
                || (hits.size() > limit && rank < hits.element().timestamp());
        // The token of a page that ends early must be below that of the request.
        return remainingWork <= 0 ? rank < getMaxMillis() : isPageSettled && matchCount >= MAX_COUNTED_MATCHES;
    }

    /** Reads until {@code deadlineNanos}. {@code visibility} tests the room and the position of each match. */
    public void scanSlice(BiPredicate<Room, Integer> visibility, long deadlineNanos) {
        do {
            if (unqueuedRooms.isEmpty()) {
                scanBlock(queues.element(), visibility, deadlineNanos);
            } else {
                unqueuedRooms.element().getEvictedHistory().requireCompleteLog();
                addQueue(new BlockQueue(unqueuedRooms.remove(), new BlockTimes(filters.store()), getMaxMillis()));
            }
        } while (!isComplete() && System.nanoTime() - deadlineNanos <= 0);
    }

    private long getMaxMillis() {
        return upperBound == null ? Long.MAX_VALUE : upperBound.timestamp();
    }

    private void addQueue(BlockQueue queue) {
        if (!queue.isEmpty() && !queue.getRoom().isDeleted()) {
            queues.add(queue);
        }
    }

    private void scanBlock(BlockQueue queue, BiPredicate<Room, Integer> visibility, long deadlineNanos) {
        Room room = queue.getRoom();
        int startPosition = queue.getStartPosition();
        if (endPosition < 0) {
            remainingWork -= FILTER_WORK;
            endPosition = filters.mayMatchBlock(room, startPosition / BlockFilters.BLOCK_EVENT_COUNT, terms)
                    ? queue.getEndPosition()
                    : startPosition;
        }
        IntPredicate roomVisibility = position -> visibility.test(room, position);
        while (endPosition > startPosition && !room.isDeleted()) {
            // The position advances only after the read, which is repeated if it meets evicted history.
            boolean candidate = visitEvent(room, room.getEvent(endPosition - 1), roomVisibility);
            endPosition--;
            remainingWork -= candidate ? PARSE_WORK : 1;
            if ((candidate || endPosition % ROWS_PER_CLOCK_READ == 0) && System.nanoTime() - deadlineNanos > 0) {
                return;
            }
        }
        endPosition = -1;
        queues.remove().removeBlock();
        addQueue(queue);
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
        SearchHit unreadBound = findUnreadBound();
        List<SearchHit> result = hits.stream()
                .filter(hit -> newestSkipped == null || hit.compareTo(newestSkipped) > 0)
                .filter(hit -> unreadBound == null || hit.compareTo(unreadBound) > 0)
                .sorted(Comparator.reverseOrder())
                .toList();
        if (result.isEmpty() && precedesUnreadBound(newestSkipped)) {
            throw requireNonNull(lastMiss);
        }
        return result;
    }

    /** Returns the token of the page after one that has all {@link #listHits}, or null if that is the last page. */
    public @Nullable SearchHit findNextBound() {
        return precedesUnreadBound(newestSkipped) ? listHits().getLast() : findUnreadBound();
    }

    private boolean precedesUnreadBound(@Nullable SearchHit hit) {
        SearchHit unreadBound = findUnreadBound();
        return hit != null && (unreadBound == null || hit.compareTo(unreadBound) > 0);
    }

    /** Returns a value above every event that may be on this page or a later one, and that the scan has not reached. */
    private @Nullable SearchHit findUnreadBound() {
        return queues.isEmpty() || queues.element().getRank() == BlockQueue.COUNT_ONLY
                ? null
                : new SearchHit(queues.element().getRank(), Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Returns null if unread events may add to the count. */
    public @Nullable Integer getMatchCount() {
        return skipsEvictedEvents || (matchCount < MAX_COUNTED_MATCHES && !queues.isEmpty())
                ? null
                : Math.min(matchCount, MAX_COUNTED_MATCHES);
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

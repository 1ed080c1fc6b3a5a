package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RedactionReport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.jspecify.annotations.Nullable;

/**
 * The events of one room that a {@link RedactionReport} hides. A report is in force only while every stored event with a sender is
 * its ancestor, so all such reports are among the merge events at the end of the log, and nothing needs to be stored.
 */
public final class ReportedRedactions {
    private record Entry(String signerName, int reportPosition) {}

    private final Room room;
    private final Ancestry ancestry;

    /** By the first 8 bytes of an event's ID. */
    private Map<Long, List<Entry>> entriesByWord = Map.of();

    /** Events with a sender, of which each other one is an ancestor. Null until a report needs them. */
    private @Nullable IntList lastSentPositions;

    private int examinedLength;

    ReportedRedactions(Room room, Ancestry ancestry) {
        this.room = room;
        this.ancestry = ancestry;
    }

    /** Returns whether a report of a server may name {@code userId} as its moderator in {@code state}. */
    public static boolean isModerator(RoomState state, String userId) {
        return state.getMembership(userId) == Membership.JOIN
                && state.getPowerLevels().permitsRedaction(userId)
                && state.getPowerLevels().permitsRedactionEvent(userId);
    }

    /** Returns whether the ID of a hidden event starts with {@code leadingWord}. */
    public boolean containsWord(long leadingWord) {
        return entriesByWord.containsKey(leadingWord);
    }

    /** Returns the first 8 bytes of the ID of each event that a report of {@code signerName} hides. */
    public Stream<Long> streamWords(String signerName) {
        return entriesByWord.entrySet().stream()
                .filter(entries -> entries.getValue().stream().anyMatch(entry -> entry.signerName.equals(signerName)))
                .map(Map.Entry::getKey);
    }

    boolean hidesEvent(EventId id) {
        return containsWord(id.getLeadingWord());
    }

    boolean hidesEvent(StoredEvent event) {
        return !entriesByWord.isEmpty() && hidesEvent(event.getId());
    }

    /** Examines the new events of the log, and returns whether the hidden events may have changed. */
    boolean updateEntries() {
        int startPosition = room.getLength();
        while (startPosition > examinedLength
                && room.getEvent(startPosition - 1).isMerge()) {
            startPosition--;
        }
        boolean hasChanged = false;
        if (startPosition > examinedLength) {
            hasChanged = !entriesByWord.isEmpty();
            entriesByWord = Map.of();
            lastSentPositions = null;
        }
        examinedLength = room.getLength();
        for (int position = startPosition; position < examinedLength; position++) {
            hasChanged |= applyEvent(room.getEvent(position));
        }
        return hasChanged;
    }

    /** Returns whether the merge event {@code event} is a report in force. */
    private boolean applyEvent(StoredEvent event) {
        RedactionReport report = event.getType().equals(EventTypes.ERASURE)
                        && !room.getServers()
                                .isJoined(room.getOrigin(event).getCertificate().name())
                ? RedactionReport.parseBody(event.getLocalBody())
                : null;
        if (report == null || !followsAllSentEvents(event) || !isValid(report, event)) {
            return false;
        }
        if (entriesByWord.isEmpty()) {
            entriesByWord = new HashMap<>();
        }
        Entry newEntry = new Entry(Identifiers.getServerName(report.moderatorId()), event.getPosition());
        for (Long word : report.statement().restoredWords()) {
            entriesByWord.computeIfPresent(word, (_, entries) -> {
                entries.removeIf(entry ->
                        entry.signerName.equals(newEntry.signerName) && isAncestor(entry.reportPosition, event));
                return entries.isEmpty() ? null : entries;
            });
        }
        for (Long word : report.statement().redactedWords()) {
            entriesByWord.computeIfAbsent(word, _ -> new ArrayList<>(1)).add(newEntry);
        }
        return true;
    }

    private boolean isValid(RedactionReport report, StoredEvent event) {
        int keyPosition = room.findPosition(report.keyEventId());
        if (keyPosition < 0 || !isAncestor(keyPosition, event)) {
            return false;
        }
        ServerCertificate signer = room.getOrigin(room.getEvent(keyPosition)).getCertificate();
        Stream<EventId> citedIds = IntStream.of(event.getParentPositions())
                .mapToObj(position -> room.getEvent(position).getId());
        return Identifiers.isUserOfServer(report.moderatorId(), signer.name())
                && isModerator(room.getCurrentState(), report.moderatorId())
                && report.statement().isSignedBy(signer.key(), RedactionReport.hashCitations(room.getId(), citedIds));
    }

    private boolean followsAllSentEvents(StoredEvent event) {
        if (lastSentPositions == null) {
            lastSentPositions = findLastSentPositions();
        }
        return lastSentPositions.intStream().allMatch(position -> isAncestor(position, event));
    }

    /** Returns the events with a sender that are tips, or that a tip reaches through merge events only. */
    private IntList findLastSentPositions() {
        IntList sentPositions = new IntArrayList();
        IntSet visitedPositions = new IntOpenHashSet();
        IntArrayList stack = new IntArrayList();
        room.getChains().getTips().forEach(tip -> stack.add(tip.getHeadPosition()));
        while (!stack.isEmpty()) {
            StoredEvent event = room.getEvent(stack.popInt());
            if (!visitedPositions.add(event.getPosition())) {
                continue;
            }
            if (event.isMerge()) {
                stack.addElements(stack.size(), event.getParentPositions());
            } else {
                sentPositions.add(event.getPosition());
            }
        }
        return sentPositions;
    }

    private boolean isAncestor(int position, StoredEvent descendant) {
        return ancestry.isInPast(room, room.getEvent(position), descendant.getPosition());
    }
}

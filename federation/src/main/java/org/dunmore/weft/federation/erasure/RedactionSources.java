package org.dunmore.weft.federation.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.reconcile.IncompleteTransfers;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Head;
import org.jspecify.annotations.Nullable;

/**
 * The server that delivered each unconfirmed redaction, and the evidence that this server holds all that the source held
 * then, which may include a demotion. Only a stored row is evidence, so a redaction that arrives by any other path waits.
 */
final class RedactionSources {
    /** The key ends with a redaction's position. The value is the name of its source, or {@link #EXEMPT_VALUE}. */
    private static final int SOURCE_ROW = 0;

    /** The key ends with a source's name. The value is the position below which its redactions have evidence. */
    private static final int COVERAGE_ROW = 1;

    /** Marks a redaction that this server wrote, or whose source has requested the proof. */
    private static final byte[] EXEMPT_VALUE = {};

    /** Names the coverage by any source, which applies to a redaction without a source row. */
    private static final String ANY_SOURCE = "";

    private static final long POLL_MILLIS = 1000;

    private final NodeContext context;
    private final KeyValueStore store;
    private final IncompleteTransfers transfers;
    private final SourceQueries queries;
    private final Function<Room, RoomView> views;
    private final Consumer<Room> evidenceListener;
    private final Alarm pollAlarm;
    private final Set<Room> waitingRooms = new HashSet<>();

    /** The rooms in which a redaction without a source row waits for a connection to any member. */
    private final Set<Room> unconnectedRooms = new LinkedHashSet<>();

    /** {@code evidenceListener} is called when a failed {@link #requireEvidence} must be repeated. */
    RedactionSources(
            NodeContext context,
            IncompleteTransfers transfers,
            SourceQueries queries,
            Function<Room, RoomView> views,
            Consumer<Room> evidenceListener) {
        this.context = context;
        this.transfers = transfers;
        this.queries = queries;
        this.views = views;
        this.evidenceListener = evidenceListener;
        store = context.store();
        pollAlarm = new Alarm(context.scheduler(), this::pollConnections);
        transfers.setListener(this::recordCoverage);
        transfers.setRedactionFinder(this::findUncoveredPosition);
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, redaction) -> {
            if (Identifiers.isUserOfServer(redaction.getSender(), context.getServerName())) {
                store.put(createSourceKey(room, redaction.getPosition()), EXEMPT_VALUE);
            } else {
                recordSource(room, redaction);
            }
        });
        // Runs second, and replaces the exemption of a redaction that returns after a data loss.
        context.rooms().addReturnedEventListener(EventTypes.REDACTION, this::recordSource);
    }

    /** Returns whether the redaction of {@code target} at {@code position} has evidence, and requests it if not. */
    boolean requireEvidence(Room room, int position, StoredEvent target) {
        byte[] value = store.get(createSourceKey(room, position));
        String sourceName = value == null ? ANY_SOURCE : new String(value, UTF_8);
        if (Arrays.equals(value, EXEMPT_VALUE)
                || position < readCoveredLength(room, sourceName)
                || (value == null ? !hasOtherMembers(room) : hasFinalRemoval(room, sourceName, position))) {
            return true;
        }
        waitingRooms.add(room);
        if (room.getServers().isJoined(context.getServerName())) {
            requestHeads(room, value == null ? transfers.findConnectedMember(room) : sourceName);
        } else if (value != null) {
            queries.startQuery(room, position, target, sourceName);
        }
        return false;
    }

    /**
     * Takes a request for a proof as evidence if it is from the redaction's source, which has judged the redaction by
     * all its events. A removed server may not read them. After the source's timeout, the redaction's own server counts.
     */
    void recordRequest(Room room, StoredEvent redaction, String requesterName) {
        byte[] key = createSourceKey(room, redaction.getPosition());
        if (Arrays.equals(store.get(key), requesterName.getBytes(UTF_8))
                || (Identifiers.isUserOfServer(redaction.getSender(), requesterName)
                        && queries.hasTimedOut(room, redaction.getPosition()))) {
            store.put(key, EXEMPT_VALUE);
            evidenceListener.accept(room);
        }
    }

    void removeRedaction(Room room, int position) {
        store.delete(createSourceKey(room, position));
        queries.cancelQuery(room, position);
    }

    private void recordSource(Room room, StoredEvent redaction) {
        String sourceName = transfers.findSourceName(room);
        if (sourceName == null) {
            removeRedaction(room, redaction.getPosition());
        } else {
            store.put(createSourceKey(room, redaction.getPosition()), sourceName.getBytes(UTF_8));
        }
    }

    private int findUncoveredPosition(Room room, String sourceName, List<Head> heads) {
        byte[] sourceValue = sourceName.getBytes(UTF_8);
        int[] uncoveredPosition = {room.getLength()};
        store.scan(
                createSourceKey(room, readCoveredLength(room, sourceName)),
                createSourceKey(room, Integer.MAX_VALUE),
                (key, value) -> {
                    int position = Table.getKeyPart(key, 2);
                    if (Arrays.equals(value, sourceValue) && !isInPastOfHeads(room, room.getEvent(position), heads)) {
                        uncoveredPosition[0] = position;
                        return false;
                    }
                    return true;
                });
        return uncoveredPosition[0];
    }

    /** The heads may omit a branch of a forked origin, so that only the head of another origin follows {@code event}. */
    private boolean isInPastOfHeads(Room room, StoredEvent event, List<Head> heads) {
        Origin origin = room.getOrigin(event);
        return heads.stream()
                .filter(head -> origin.getBranches().size() > 1
                        || head.origin().equals(origin.getCertificate().key()))
                .anyMatch(head -> views.apply(room).isInPast(event, room.findPosition(head.id())));
    }

    private void recordCoverage(Room room, String sourceName, int coveredLength) {
        raiseCoveredLength(room, sourceName, coveredLength);
        raiseCoveredLength(room, ANY_SOURCE, coveredLength);
        if (waitingRooms.remove(room)) {
            // A transfer can end during an evaluation.
            context.scheduler().scheduleAction(0, () -> evidenceListener.accept(room));
        }
    }

    private void requestHeads(Room room, @Nullable String sourceName) {
        if (sourceName != null) {
            transfers.requireHeads(room, sourceName);
        } else {
            unconnectedRooms.add(room);
            pollAlarm.wakeAfter(POLL_MILLIS);
        }
    }

    private void pollConnections() {
        Set<Room> rooms = new LinkedHashSet<>(unconnectedRooms);
        unconnectedRooms.clear();
        rooms.stream()
                .filter(waitingRooms::contains)
                .forEach(room -> requestHeads(room, transfers.findConnectedMember(room)));
    }

    private boolean hasOtherMembers(Room room) {
        return !room.getServers().getJoinedServers().stream().allMatch(context.getServerName()::equals);
    }

    /** Another server's removal of the source does not count, because the missing events may cancel it. */
    private boolean hasFinalRemoval(Room room, String sourceName, int redactionPosition) {
        return !room.getServers().isJoined(sourceName)
                && (room.getServers()
                                .streamRemovalPositions(sourceName)
                                .anyMatch(position -> isLaterLocalEvent(room, position, redactionPosition)
                                        || isLeaveOfSource(room, sourceName, position, redactionPosition))
                        || isBannedLocally(room, sourceName, redactionPosition));
    }

    /** A leave follows all that its server held. A source with further events may have rejoined since. */
    private boolean isLeaveOfSource(Room room, String sourceName, int position, int redactionPosition) {
        return Identifiers.isUserOfServer(room.getEvent(position).getSender(), sourceName)
                && room.getServers().isJoined(context.getServerName())
                && !transfers.hasUndeliveredEvents(room, sourceName)
                && views.apply(room).isInPast(room.getEvent(redactionPosition), position);
    }

    /** The ban of a user who has already left is no removal of a join. */
    private boolean isBannedLocally(Room room, String sourceName, int redactionPosition) {
        boolean[] isBanned = {false};
        room.getCurrentState()
                .forEach(event -> isBanned[0] |= event.getMembership() == Membership.BAN
                        && Identifiers.isUserOfServer(event.getStateKey(), sourceName)
                        && isLaterLocalEvent(room, event.getPosition(), redactionPosition));
        return isBanned[0];
    }

    private boolean isLaterLocalEvent(Room room, int position, int redactionPosition) {
        return position > redactionPosition
                && Identifiers.isUserOfServer(room.getEvent(position).getSender(), context.getServerName());
    }

    private int readCoveredLength(Room room, String sourceName) {
        byte[] value = store.get(createCoverageKey(room, sourceName));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    private void raiseCoveredLength(Room room, String sourceName, int length) {
        if (length > 0 && length > readCoveredLength(room, sourceName)) {
            store.put(
                    createCoverageKey(room, sourceName),
                    new ByteWriter().writeInt(length).toByteArray());
        }
    }

    private static byte[] createSourceKey(Room room, int position) {
        return Table.REDACTION_SOURCES.createKey(room.getNumber(), SOURCE_ROW, position);
    }

    private static byte[] createCoverageKey(Room room, String sourceName) {
        return Table.REDACTION_SOURCES
                .startKey()
                .writeInt(room.getNumber())
                .writeInt(COVERAGE_ROW)
                .writeString(sourceName)
                .toByteArray();
    }
}

package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * This server's append-only list of events that it may have shown in full, and that a state change has since made void
 * or redacted. Clients that hold them need a synthetic redaction. It also lists the events that an automatic lift
 * has made visible, which clients have skipped. The search runs in slices.
 */
public final class Retractions {
    private static final int SWEEP_SLICE_COUNT = 4096;
    private static final int REVIEW_SLICE_COUNT = 128;
    private static final int NO_REVIEW = -1;

    private final KeyValueStore store;
    private final Room room;
    private final Ancestry ancestry;
    private final Seals seals;
    private final Redactions redactions;

    /** For the position of each seal in force and each automatic lift, the range of the log that is still to be searched. */
    private final Map<Integer, Sweep> sweeps = new TreeMap<>();

    private boolean hasOpenSweeps = true;
    private int count;

    /** The position from which suppressed redactions are still to be evaluated against the current state. */
    private int reviewPosition;

    private boolean reviewScheduled;

    /** An entry of the list. The cause is a seal, an automatic lift, a redaction, or the target itself if it is erased. */
    public record Retraction(int targetPosition, int causePosition) {}

    private record Sweep(int nextPosition, int endPosition) {}

    Retractions(KeyValueStore store, Room room, Ancestry ancestry, Seals seals, Redactions redactions) {
        this.store = store;
        this.room = room;
        this.ancestry = ancestry;
        this.seals = seals;
        this.redactions = redactions;
        count = readCount(store, room);
        store.scanPrefix(Table.SEAL_SWEEPS.createKey(room.getNumber()), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            sweeps.put(readLastPart(key), new Sweep(reader.readInt(), reader.readInt()));
            return true;
        });
    }

    /** Returns the length of the stored list of {@code room}. */
    public static int readCount(KeyValueStore store, Room room) {
        Integer lastIndex = store.findLast(
                Table.RETRACTIONS.createKey(room.getNumber()),
                Table.RETRACTIONS.createKey(room.getNumber() + 1),
                (key, _) -> readLastPart(key));
        return lastIndex == null ? 0 : lastIndex + 1;
    }

    public int getCount() {
        return count;
    }

    public Retraction getRetraction(int index) {
        ByteReader reader =
                new ByteReader(requireNonNull(store.get(Table.RETRACTIONS.createKey(room.getNumber(), index))));
        return new Retraction(reader.readInt(), reader.readInt());
    }

    /** Returns whether the cause of {@code retraction} is an automatic lift, so that its target needs to be sent, not redacted. */
    public boolean isLift(Retraction retraction) {
        StoredEvent cause = room.getEvent(retraction.causePosition);
        return retraction.causePosition != retraction.targetPosition
                && cause.getType().equals(EventTypes.SEAL)
                && !Contents.parseContent(cause.getBody()).path(Seals.SEALED).booleanValue(false);
    }

    /** Returns whether {@link #searchSlice} has work to do. */
    public boolean isSearchPending() {
        return hasOpenSweeps || reviewScheduled || reviewPosition != NO_REVIEW;
    }

    /** Continues the search for a few milliseconds. */
    public void searchSlice() {
        if (reviewPosition == NO_REVIEW && reviewScheduled) {
            reviewPosition = 0;
            reviewScheduled = false;
        }
        if (reviewPosition != NO_REVIEW) {
            reviewRedactions();
        }
        if (hasOpenSweeps) {
            Optional<Map.Entry<Integer, Sweep>> open = sweeps.entrySet().stream()
                    .filter(entry -> entry.getValue().nextPosition < entry.getValue().endPosition)
                    .findFirst();
            open.ifPresent(entry -> continueSweep(entry.getKey(), entry.getValue()));
            hasOpenSweeps = open.isPresent();
        }
    }

    /** Records that a client may have been shown the target of the redaction at {@code position} in full. */
    void addSuppressedRedaction(int position) {
        byte[] key = Table.SUPPRESSED_REDACTIONS.createKey(room.getNumber(), position);
        if (store.get(key) == null) {
            store.put(key, new byte[0]);
        }
    }

    /** Lists the erased event at {@code position}, once, because no redaction that clients receive names it. */
    void addErasedEvent(int position) {
        byte[] key = Table.RETRACTED_ERASURES.createKey(room.getNumber(), position);
        if (store.get(key) == null) {
            store.put(key, new byte[0]);
            appendRetraction(position, position);
        }
    }

    /** Schedules a pass over the suppressed redactions. A pass in progress ends first, so none is starved. */
    void scheduleReview() {
        reviewScheduled = true;
    }

    /** Starts a sweep for each new seal in force or automatic lift, and drops those that have left the current state. */
    void updateSweeps() {
        Set<Integer> lapsedPositions = new TreeSet<>(sweeps.keySet());
        for (StateEvent seal : Stream.concat(seals.getSeals().stream(), seals.getLifts().stream())
                .toList()) {
            if (!lapsedPositions.remove(seal.getPosition())) {
                storeSweep(seal.getPosition(), new Sweep(0, room.getLength()));
                hasOpenSweeps = true;
            }
        }
        for (int position : lapsedPositions) {
            sweeps.remove(position);
            store.delete(Table.SEAL_SWEEPS.createKey(room.getNumber(), position));
        }
    }

    private void continueSweep(int sealPosition, Sweep sweep) {
        StateEvent lift = seals.getLifts().stream()
                .filter(event -> event.getPosition() == sealPosition)
                .findAny()
                .orElse(null);
        int voidingPosition = lift == null
                ? sealPosition
                : requireNonNull(lift.getReplacedEvent()).getPosition();
        int startPosition =
                sweep.nextPosition > 0 ? sweep.nextPosition : ancestry.findFirstGapBound(room, voidingPosition);
        int endPosition = Math.min(sweep.endPosition, startPosition + SWEEP_SLICE_COUNT);
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (event.isAccepted() && !event.isMerge() && !event.isState()) {
                boolean isAffected = lift == null
                        ? seals.isVoid(event, event.getSender(), seal -> seal.getPosition() == sealPosition)
                        : seals.wasVoidBeforeLift(event, lift);
                if (isAffected && !event.getType().equals(EventTypes.REDACTION)) {
                    appendRetraction(position, sealPosition);
                }
            }
        }
        storeSweep(sealPosition, new Sweep(endPosition, sweep.endPosition));
    }

    private void reviewRedactions() {
        IntList positions = new IntArrayList();
        store.scan(
                Table.SUPPRESSED_REDACTIONS.createKey(room.getNumber(), reviewPosition),
                Table.SUPPRESSED_REDACTIONS.createKey(room.getNumber() + 1),
                (key, _) -> positions.add(readLastPart(key)) && positions.size() < REVIEW_SLICE_COUNT);
        for (int position : positions) {
            StoredEvent redaction = room.getEvent(position);
            StoredEvent target = requireNonNull(redactions.findTarget(redaction));
            if (redactions.computeEffect(redaction, target) == Redactions.Effect.APPLIED) {
                store.delete(Table.SUPPRESSED_REDACTIONS.createKey(room.getNumber(), position));
                appendRetraction(target.getPosition(), position);
            }
        }
        reviewPosition = positions.size() < REVIEW_SLICE_COUNT ? NO_REVIEW : positions.getInt(positions.size() - 1) + 1;
    }

    private void appendRetraction(int targetPosition, int causePosition) {
        store.put(Table.RETRACTIONS.createKey(room.getNumber(), count++), encodePair(targetPosition, causePosition));
    }

    private void storeSweep(int sealPosition, Sweep sweep) {
        sweeps.put(sealPosition, sweep);
        store.put(
                Table.SEAL_SWEEPS.createKey(room.getNumber(), sealPosition),
                encodePair(sweep.nextPosition, sweep.endPosition));
    }

    private static byte[] encodePair(int first, int second) {
        return new ByteWriter().writeInt(first).writeInt(second).toByteArray();
    }

    private static int readLastPart(byte[] key) {
        return new ByteReader(key, key.length - Integer.BYTES, key.length).readInt();
    }
}

package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.OmittedEvents.Omission;
import org.jspecify.annotations.Nullable;

/**
 * This server's append-only list of events that it may have shown in full, and that a state change has since made void
 * or redacted. Clients that hold them need a synthetic redaction. It also lists the events that it omitted
 * because of a provisional seal that has since been lifted, and the changes by a retention policy. The search runs in slices.
 */
public final class Retractions {
    private static final int SWEEP_SLICE_COUNT = 4096;
    private static final int REVIEW_SLICE_COUNT = 128;
    private static final int LIFT_SLICE_COUNT = 1024;
    private static final int NO_REVIEW = -1;
    private static final int NO_OPEN_SWEEP = Integer.MAX_VALUE;

    private final KeyValueStore store;
    private final Room room;
    private final Ancestry ancestry;
    private final Seals seals;
    private final Redactions redactions;
    private final OmittedEvents omittedEvents;
    private final EditSweeps editSweeps;

    /** The sweeps of all seals before this position are complete. */
    private int openSweepPosition;

    /** The seals that had a sweep before this view existed, and have not been found in the current state. */
    private BitSet uncheckedSweepPositions = new BitSet(0);

    private boolean isLiftPending = true;
    private int count;

    /** The position from which suppressed redactions are still to be evaluated against the current state. */
    private int reviewPosition;

    private boolean reviewScheduled;

    /** What a client whose cursor has passed the target needs. The order is part of the data format. */
    public enum Kind {
        /** The target, which was void from its arrival until a lift. */
        DELIVERY,
        /** A new timeline: the client may hold the target, have redacted it, or have skipped it before a lift. */
        TIMELINE_RESET,
        /** New unread counts, because messages have expired. The target is position 0. */
        EXPIRY,
        /** A new timeline: the client may have skipped expired messages from the target on, which are shown again. */
        EXPIRY_END,
        /** A synthetic redaction, unless the target is still expired. Retention erases every message, and clients keep theirs. */
        ERASURE_AFTER_EXPIRY,
        /** A new timeline that omits nothing: the client may hold the target as redacted, and that redaction has been canceled. */
        RESTORATION,
        /** A synthetic redaction. Its entries are stored without a kind. */
        REDACTION;

        /** Returns whether the target is no longer shown in full. */
        public boolean removesTarget() {
            return this == REDACTION || this == ERASURE_AFTER_EXPIRY;
        }

        /** Returns whether the entry concerns a range of the log, and not its target alone. */
        public boolean isExpiryChange() {
            return this == EXPIRY || this == EXPIRY_END;
        }
    }

    /** An entry of the list. The cause is a seal, a redaction, or the target itself if it is erased. For a lifted event it is
     * the last event of the log at the time of the entry, which no cursor passes before it has read the entry. */
    public record Retraction(int targetPosition, int causePosition, Kind kind) {
        public Retraction(int targetPosition, int causePosition) {
            this(targetPosition, causePosition, Kind.REDACTION);
        }
    }

    /**
     * The range of the log that is still to be searched for one seal. The store has one for each seal in force.
     *
     * @param shownLength no event from this position on was shown before the seal took effect
     */
    private record Sweep(int nextPosition, int endPosition, int shownLength) {
        boolean isOpen() {
            return nextPosition < endPosition;
        }
    }

    Retractions(
            KeyValueStore store,
            Room room,
            Ancestry ancestry,
            Seals seals,
            Redactions redactions,
            EditSweeps editSweeps) {
        this.editSweeps = editSweeps;
        this.store = store;
        this.room = room;
        this.ancestry = ancestry;
        this.seals = seals;
        this.redactions = redactions;
        omittedEvents = new OmittedEvents(store, room.getNumber());
        count = readCount(store, room);
        store.scanPrefix(Table.SEAL_SWEEPS.createKey(room.getNumber()), (key, _) -> {
            uncheckedSweepPositions.set(readLastPart(key));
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
        int targetPosition = reader.readInt();
        int causePosition = reader.readInt();
        if (reader.getRemaining() == 0) {
            return new Retraction(targetPosition, causePosition);
        }
        return new Retraction(targetPosition, causePosition, Kind.values()[reader.readByte()]);
    }

    /** Returns whether the list may lack events that a lift has made visible. A cursor that passed one now would get it twice. */
    public boolean isLiftPending() {
        return isLiftPending;
    }

    /** Returns whether {@link #searchSlice} has work to do. */
    public boolean isSearchPending() {
        return isLiftPending
                || editSweeps.isPending()
                || openSweepPosition != NO_OPEN_SWEEP
                || reviewScheduled
                || reviewPosition != NO_REVIEW;
    }

    /** Continues the search for a few milliseconds. */
    public void searchSlice() {
        if (isLiftPending) {
            listLiftedEvents();
        }
        if (reviewPosition == NO_REVIEW && reviewScheduled) {
            reviewPosition = 0;
            reviewScheduled = false;
        }
        if (reviewPosition != NO_REVIEW) {
            reviewRedactions();
        }
        if (openSweepPosition != NO_OPEN_SWEEP) {
            continueFirstOpenSweep();
        }
        if (editSweeps.isPending()) {
            editSweeps.readSlice().forEach(this::appendRetraction);
        }
    }

    /** Lists the edits of the target of {@code removal} in later slices. */
    void addEditSweep(Retraction removal) {
        editSweeps.addSweep(removal);
    }

    /** Records that a client may have been shown the target of the redaction at {@code position} in full. */
    void addSuppressedRedaction(int position) {
        byte[] key = Table.SUPPRESSED_REDACTIONS.createKey(room.getNumber(), position);
        if (store.get(key) == null) {
            store.put(key, new byte[0]);
        }
    }

    /** Lists the erased event at {@code position}, once, because no redaction that clients receive names it. */
    void addErasedEvent(int position, boolean isExpired) {
        byte[] key = Table.RETRACTED_ERASURES.createKey(room.getNumber(), position);
        if (store.get(key) == null) {
            store.put(key, new byte[0]);
            appendRetraction(
                    new Retraction(position, position, isExpired ? Kind.ERASURE_AFTER_EXPIRY : Kind.REDACTION));
        }
    }

    void addExpiryChange(Kind kind, int startPosition) {
        appendRetraction(new Retraction(startPosition, room.getLength() - 1, kind));
    }

    /** Lists an event whose redaction has stopped taking effect. */
    public void addRestoredEvent(int position) {
        appendRetraction(new Retraction(position, position, Kind.RESTORATION));
    }

    /** Records that a timeline omits the void {@code event}, if the cause is a provisional seal. */
    void addOmittedEvent(StoredEvent event) {
        int sealPosition = isRetractable(event) ? seals.findProvisionalSealPosition(event) : -1;
        if (sealPosition >= 0) {
            int shownLength = requireNonNull(findSweep(sealPosition)).shownLength;
            omittedEvents.addIfAbsent(
                    new Omission(sealPosition, event.getPosition(), event.getPosition() < shownLength));
        }
    }

    /** Schedules a pass over the suppressed redactions. A pass in progress ends first, so none is starved. */
    void scheduleReview() {
        reviewScheduled = true;
    }

    /**
     * Drops the sweep of {@code oldSeal}, and starts one for {@code newSeal} if that is in force and has none.
     *
     * @param shownLength no event from this position on has been shown
     */
    void replaceSweep(@Nullable StateEvent oldSeal, @Nullable StateEvent newSeal, int shownLength) {
        if (oldSeal != null && findSweep(oldSeal.getPosition()) != null) {
            deleteSweep(oldSeal.getPosition());
        }
        if (newSeal == null) {
            return;
        }
        uncheckedSweepPositions.clear(newSeal.getPosition());
        if (findSweep(newSeal.getPosition()) == null && Seals.isInForce(room, newSeal)) {
            storeSweep(newSeal.getPosition(), new Sweep(0, room.getLength(), shownLength));
            openSweepPosition = Math.min(openSweepPosition, newSeal.getPosition());
        }
    }

    /** Drops the sweeps of the seals that left the current state while the room had no view. Call it after the first
     * {@link #replaceSweep} of every seal in that state. */
    void deleteLapsedSweeps() {
        uncheckedSweepPositions.stream().forEach(this::deleteSweep);
        uncheckedSweepPositions = new BitSet(0);
    }

    private void continueFirstOpenSweep() {
        IntList positions = new IntArrayList();
        store.scan(
                Table.SEAL_SWEEPS.createKey(room.getNumber(), openSweepPosition),
                Table.SEAL_SWEEPS.createKey(room.getNumber() + 1),
                (key, value) -> positions.add(readLastPart(key))
                        && !decodeSweep(value).isOpen()
                        && positions.size() < SWEEP_SLICE_COUNT);
        if (positions.isEmpty()) {
            openSweepPosition = NO_OPEN_SWEEP;
            return;
        }
        openSweepPosition = positions.getInt(positions.size() - 1);
        Sweep sweep = requireNonNull(findSweep(openSweepPosition));
        if (sweep.isOpen()) {
            continueSweep(openSweepPosition, sweep);
        } else if (positions.size() < SWEEP_SLICE_COUNT) {
            openSweepPosition = NO_OPEN_SWEEP;
        }
    }

    private void continueSweep(int sealPosition, Sweep sweep) {
        int startPosition =
                sweep.nextPosition > 0 ? sweep.nextPosition : ancestry.findFirstGapBound(room, sealPosition);
        int endPosition = Math.min(sweep.endPosition, startPosition + SWEEP_SLICE_COUNT);
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (isRetractable(event)
                    && seals.isVoid(event, event.getSender(), seal -> seal.getPosition() == sealPosition)) {
                appendRetraction(new Retraction(position, sealPosition));
            }
        }
        storeSweep(sealPosition, new Sweep(endPosition, sweep.endPosition, sweep.shownLength));
    }

    private static boolean isRetractable(StoredEvent event) {
        return event.isAccepted()
                && !event.isMerge()
                && !event.isState()
                && !event.getType().equals(EventTypes.REDACTION);
    }

    /** An omission is removed as it is listed, so further lifts of the same seal list nothing. */
    private void listLiftedEvents() {
        List<Omission> omissions =
                omittedEvents.takeOmissions(sealPosition -> findSweep(sealPosition) == null, LIFT_SLICE_COUNT);
        isLiftPending = !omissions.isEmpty();
        for (Omission omission : omissions) {
            int position = omission.eventPosition();
            StoredEvent event = room.getEvent(position);
            int sealPosition = seals.findProvisionalSealPosition(event);
            if (sealPosition >= 0) {
                omittedEvents.putOmission(new Omission(sealPosition, position, omission.mayHaveBeenShown()));
            } else if (!seals.isVoid(event, event.getSender())) {
                appendRetraction(new Retraction(
                        position,
                        room.getLength() - 1,
                        omission.mayHaveBeenShown() ? Kind.TIMELINE_RESET : Kind.DELIVERY));
            }
        }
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
                Retraction retraction = new Retraction(target.getPosition(), position);
                editSweeps.resetSweep(retraction);
                appendRetraction(retraction);
            }
        }
        reviewPosition = positions.size() < REVIEW_SLICE_COUNT ? NO_REVIEW : positions.getInt(positions.size() - 1) + 1;
    }

    private void appendRetraction(Retraction retraction) {
        ByteWriter writer = new ByteWriter().writeInt(retraction.targetPosition).writeInt(retraction.causePosition);
        if (retraction.kind != Kind.REDACTION) {
            writer.writeByte(List.of(Kind.values()).indexOf(retraction.kind));
        }
        store.put(Table.RETRACTIONS.createKey(room.getNumber(), count++), writer.toByteArray());
    }

    private @Nullable Sweep findSweep(int sealPosition) {
        byte[] value = store.get(Table.SEAL_SWEEPS.createKey(room.getNumber(), sealPosition));
        return value == null ? null : decodeSweep(value);
    }

    private static Sweep decodeSweep(byte[] value) {
        ByteReader reader = new ByteReader(value);
        int nextPosition = reader.readInt();
        int endPosition = reader.readInt();
        return new Sweep(nextPosition, endPosition, reader.getRemaining() > 0 ? reader.readInt() : endPosition);
    }

    private void deleteSweep(int sealPosition) {
        isLiftPending = true;
        store.delete(Table.SEAL_SWEEPS.createKey(room.getNumber(), sealPosition));
    }

    private void storeSweep(int sealPosition, Sweep sweep) {
        store.put(
                Table.SEAL_SWEEPS.createKey(room.getNumber(), sealPosition),
                new ByteWriter()
                        .writeInt(sweep.nextPosition)
                        .writeInt(sweep.endPosition)
                        .writeInt(sweep.shownLength)
                        .toByteArray());
    }

    private static int readLastPart(byte[] key) {
        return new ByteReader(key, key.length - Integer.BYTES, key.length).readInt();
    }
}

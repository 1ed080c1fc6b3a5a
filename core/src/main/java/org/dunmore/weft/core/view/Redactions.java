package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.register.RightCheck;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The redactions of one room by target, and the rule for which of them take effect (docs/spec/history.md). */
public final class Redactions {

    private static final int NO_EVENT = -1;
    private static final Comparator<StoredEvent> PRECEDENCE =
            Comparator.comparingInt(StoredEvent::getSequence).thenComparing(StoredEvent::getId);

    private final KeyValueStore store;
    private final Room room;
    private final Seals seals;
    private final RightRevocations revocations;
    private final Replacements replacements;
    private final TargetFilter targets = new TargetFilter();
    private @Nullable Boolean hasPredecessor;

    /** Whether a redaction takes effect. */
    public enum Effect {
        APPLIED,
        /** It does not, but a concurrent event that changes the current state could make it. */
        SUPPRESSED,
        INVALID
    }

    Redactions(KeyValueStore store, Room room, Seals seals, RightRevocations revocations) {
        this.store = store;
        this.room = room;
        this.seals = seals;
        this.revocations = revocations;
        replacements = new Replacements(store, room);
        byte[] prefix = Table.REDACTIONS.createKey(room.getNumber());
        store.scanPrefix(prefix, (key, _) -> {
            boolean hasCapacity = targets.addTarget(ByteReader.getLong(key, prefix.length));
            replacements.inspectKey(key, prefix.length + EventId.BYTES, !hasCapacity);
            return hasCapacity;
        });
    }

    /**
     * Indexes a new accepted redaction. Of one sender's redactions of a target on one branch, the first takes effect
     * whenever a later one with the same state before it does, so only the first is kept, and repetition costs readers nothing.
     */
    void addRedaction(StoredEvent redaction) {
        EventBody body = redaction.getBody();
        EventId targetId = Contents.findRedactedId(body);
        if (targetId == null) {
            return;
        }
        byte[] key = startKey(room, targetId)
                .writeInt(redaction.getBranchIndex())
                .writeInt(redaction.getFrontierBefore())
                .writeString(body.sender())
                .toByteArray();
        if (store.get(key) == null) {
            store.put(key, new ByteWriter().writeInt(redaction.getPosition()).toByteArray());
            markTarget(targetId);
        }
    }

    /** Indexes {@code replacement}, which {@code erasureEvent} states. */
    void addReplacement(StoredEvent erasureEvent, Replacement replacement) {
        replacements.addReplacement(erasureEvent, replacement);
        markTarget(replacement.originalId());
    }

    /** Marks the copies of {@code originalId} as targets if a redaction names it, and returns them. */
    List<StoredEvent> markRedactedCopies(EventId originalId) {
        int position = room.findPosition(originalId);
        if (position < 0 || listPositions(room.getEvent(position)).isEmpty()) {
            return List.of();
        }
        List<StoredEvent> copies = replacements.listCopies(room.getEvent(position));
        copies.forEach(copy -> markTarget(copy.getId()));
        return copies;
    }

    /** A point look-up of this marker costs less than a scan, and nearly every event lacks one. */
    private void markTarget(EventId targetId) {
        store.put(startKey(room, targetId).toByteArray(), new byte[0]);
        targets.addTarget(targetId.getLeadingWord());
    }

    public Replacements getReplacements() {
        return replacements;
    }

    /** Returns whether any redaction names {@code target} or its original, in effect or not, or a replacement names it. */
    boolean isTargeted(StoredEvent target) {
        return targets.mayContain(target) && isTargeted(target.getId());
    }

    boolean isTargeted(EventId targetId) {
        return targets.mayContain(targetId)
                && store.get(startKey(room, targetId).toByteArray()) != null;
    }

    /** Returns whether a redaction of {@code target}, or of a duplicate, takes effect or is suppressed. */
    static boolean hasValidRedaction(KeyValueStore store, Room room, StoredEvent target) {
        return listPositions(store, room, Replacements.createReader(store, room), target)
                .intStream()
                .anyMatch(position -> isValid(room, room.getEvent(position), target));
    }

    /** Returns the positions of all indexed redactions. */
    public IntList listPositions() {
        return scanPositions(store, Table.REDACTIONS.createKey(room.getNumber()));
    }

    /** Returns the positions of the redactions that name {@code target}, or an event that it replaces. A state original can be current, so its copies count too. */
    public IntList listPositions(StoredEvent target) {
        return listPositions(store, room, replacements, target);
    }

    private static IntList listPositions(
            KeyValueStore store, Room room, Replacements replacements, StoredEvent target) {
        IntList positions = scanPositions(store, startKey(room, target.getId()).toByteArray());
        replacements
                .listOriginalIds(target)
                .forEach(id ->
                        positions.addAll(scanPositions(store, startKey(room, id).toByteArray())));
        if (target.isState()) {
            replacements
                    .listCopies(target)
                    .forEach(copy -> positions.addAll(
                            scanPositions(store, startKey(room, copy.getId()).toByteArray())));
        }
        return positions;
    }

    private static IntList scanPositions(KeyValueStore store, byte[] keyPrefix) {
        IntList positions = new IntArrayList();
        store.scanPrefix(keyPrefix, (_, value) -> value.length == 0 || positions.add(new ByteReader(value).readInt()));
        return positions;
    }

    /**
     * Returns the redaction of {@code target} that takes effect and has the least (sequence, ID). Without one, it returns
     * {@code target} if a copy has replaced that, or else null.
     *
     * @param suppressionListener receives the position of each redaction of {@code target} that is suppressed
     */
    @Nullable
    StoredEvent findRedaction(StoredEvent target, IntConsumer suppressionListener) {
        List<StoredEvent> applied = new ArrayList<>();
        for (int position : listPositions(target)) {
            StoredEvent redaction = room.getEvent(position);
            switch (computeEffect(redaction, target)) {
                case APPLIED -> applied.add(redaction);
                case SUPPRESSED -> suppressionListener.accept(position);
                case INVALID -> {}
            }
        }
        return applied.stream().min(PRECEDENCE).orElseGet(() -> replacements.isReplaced(target) ? target : null);
    }

    /** Returns whether the sender of {@code target} has redacted it, even if a seal suppresses that redaction. */
    boolean hasAuthorRedaction(StoredEvent target) {
        for (int position : listPositions(target)) {
            StoredEvent redaction = room.getEvent(position);
            if (isValid(room, redaction, target) && isByAuthor(redaction, target)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the stored event that {@code redaction} names, or null. */
    public @Nullable StoredEvent findTarget(StoredEvent redaction) {
        EventId targetId = Contents.findRedactedId(redaction.getBody());
        int position = targetId == null ? NO_EVENT : room.findPosition(targetId);
        return position < 0 ? null : room.getEvent(position);
    }

    /** Returns the stored events to which {@code redaction} can apply: the one that it names, and the duplicates of that. */
    public List<StoredEvent> listTargets(StoredEvent redaction) {
        List<StoredEvent> events = new ArrayList<>();
        StoredEvent target = findTarget(redaction);
        if (target != null) {
            events.add(target);
            events.addAll(replacements.listCopies(target));
            if (target.isState()) {
                events.addAll(replacements.listOriginals(target));
            }
        }
        return events;
    }

    /** Like {@link #findTarget}, but the latest copy of an event that was sent again. */
    public @Nullable StoredEvent findLatestTarget(StoredEvent redaction) {
        StoredEvent target = findTarget(redaction);
        List<StoredEvent> copies = target == null ? List.of() : replacements.listCopies(target);
        return copies.isEmpty() ? target : copies.getLast();
    }

    public Effect computeEffect(StoredEvent redaction, @Nullable StoredEvent target) {
        if (target == null || !isValid(room, redaction, target)) {
            return Effect.INVALID;
        }
        boolean isCanceled = !isByAuthor(redaction, target)
                && hasPredecessor()
                && RedactionCancellations.isCanceled(room, redaction, target);
        return isCanceled || isSuppressed(redaction, target) ? Effect.SUPPRESSED : Effect.APPLIED;
    }

    /** Only the replacement of an upgraded room has {@link RedactionCancellations}. */
    private boolean hasPredecessor() {
        if (hasPredecessor == null) {
            hasPredecessor = RoomMoves.findPredecessorId(room) != null;
        }
        return hasPredecessor;
    }

    /** Returns the redactions of {@code target} that take effect, or would without {@link RedactionCancellations}. */
    public List<StoredEvent> listPermittedRedactions(StoredEvent target) {
        return listPositions(target)
                .intStream()
                .mapToObj(room::getEvent)
                .filter(redaction -> isValid(room, redaction, target) && !isSuppressed(redaction, target))
                .toList();
    }

    private boolean isSuppressed(StoredEvent redaction, StoredEvent target) {
        return isByAuthor(redaction, target)
                ? seals.isVoid(redaction, redaction.getSender())
                : seals.wasVoid(redaction) || !keepsRight(redaction, !isSameServer(room, redaction, target));
    }

    private boolean keepsRight(StoredEvent redaction, boolean needsRedactLevel) {
        RightCheck check = revocations.createRightCheck(redaction);
        return check != null
                ? check.permitsRedaction()
                : (!needsRedactLevel || precedesLossOfPower(redaction)) && !revocations.isCanceled(redaction);
    }

    /** Returns whether an uncontested redaction of {@code target} takes effect. */
    public boolean justifiesErasure(StoredEvent target) {
        return listPositions(target)
                .intStream()
                .anyMatch(position -> computeErasureEffect(room.getEvent(position), target) == Effect.APPLIED);
    }

    /** As {@link #computeEffect}, but {@link Effect#INVALID} for a contested redaction, and for one of an {@linkplain UpgradeRecords upgrade record}. Those never justify an erasure. */
    public Effect computeErasureEffect(StoredEvent redaction, StoredEvent target) {
        Effect effect = computeEffect(redaction, target);
        return effect != Effect.INVALID && (isContested(redaction, target) || UpgradeRecords.isRecord(target))
                ? Effect.INVALID
                : effect;
    }

    /**
     * Returns whether a stored event forbids an erasure for {@code redaction} for ever: a concurrent revocation or seal of
     * its sender, or a revocation of a user who gave the sender rights. That need not be effective, because an event that has yet to arrive can make it so.
     */
    public boolean isContested(StoredEvent redaction, StoredEvent target) {
        if (isByAuthor(redaction, target)) {
            return false;
        }
        RightCheck check = revocations.createRightCheck(redaction);
        boolean hasRevocation = check != null
                ? check.isContested()
                : revocations.hasConcurrentRevocation(redaction) || revocations.hasRevokedGrantor(redaction);
        return hasRevocation || seals.hasConcurrentSeal(redaction);
    }

    public static boolean isByAuthor(StoredEvent redaction, StoredEvent target) {
        return redaction.getSender().equals(target.getSender());
    }

    /** Checks the conditions that no later event changes. */
    private static boolean isValid(Room room, StoredEvent redaction, StoredEvent target) {
        return target.isAccepted()
                && !target.isMerge()
                && (isSameServer(room, redaction, target)
                        || room.getState(redaction.getFrontierBefore())
                                .getPowerLevels()
                                .permitsRedaction(redaction.getSender()));
    }

    private static boolean isSameServer(Room room, StoredEvent redaction, StoredEvent target) {
        return room.getOrigin(target).getCertificate().name().equals(Identifiers.getServerName(redaction.getSender()));
    }

    /** Ignores the state events that descend from {@code redaction}, which therefore neither cancel nor approve it. */
    private boolean precedesLossOfPower(StoredEvent redaction) {
        String sender = redaction.getSender();
        PowerLevels levels = revocations.getMergedLevels(redaction);
        boolean hasLevel = levels.permitsRedaction(sender) && levels.permitsRedactionEvent(sender);
        return (revocations.keepsJoin(redaction)
                        || revocations.hasSupersededRepair(redaction, EventTypes.MEMBER, sender))
                && (hasLevel || revocations.hasSupersededRepair(redaction, EventTypes.POWER_LEVELS, ""))
                && !revocations.getPromotions().hasCanceledRedactLevel(redaction);
    }

    static ByteWriter startKey(Room room, EventId targetId) {
        ByteWriter key = Table.REDACTIONS.startKey().writeInt(room.getNumber());
        targetId.write(key);
        return key;
    }
}

package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The redactions of one room by target, and the rule for which of them take effect (docs/history.md). */
public final class Redactions {

    private static final int NO_EVENT = -1;
    private static final Comparator<StoredEvent> PRECEDENCE =
            Comparator.comparingInt(StoredEvent::getSequence).thenComparing(StoredEvent::getId);

    private final KeyValueStore store;
    private final Room room;
    private final Ancestry ancestry;
    private final Seals seals;
    private final Demotions demotions;
    private final TargetFilter targets = new TargetFilter();

    /** Whether a redaction takes effect. */
    public enum Effect {
        APPLIED,
        /** It does not, but a change of the current state could make it. */
        SUPPRESSED,
        INVALID
    }

    Redactions(KeyValueStore store, Room room, Ancestry ancestry, Seals seals) {
        this.store = store;
        this.room = room;
        this.ancestry = ancestry;
        this.seals = seals;
        demotions = new Demotions(room);
        byte[] prefix = Table.REDACTIONS.createKey(room.getNumber());
        store.scanPrefix(prefix, (key, _) -> targets.addTarget(ByteReader.getLong(key, prefix.length)));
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
            // A point look-up of this marker costs less than a scan, and nearly every event lacks one.
            store.put(startKey(room, targetId).toByteArray(), new byte[0]);
            targets.addTarget(targetId.getLeadingWord());
        }
    }

    /** Returns whether any redaction names {@code target}, in effect or not. */
    boolean isTargeted(StoredEvent target) {
        return targets.mayContain(target) && isTargeted(store, room, target);
    }

    boolean isTargeted(EventId targetId) {
        return targets.mayContain(targetId)
                && store.get(startKey(room, targetId).toByteArray()) != null;
    }

    static boolean isTargeted(KeyValueStore store, Room room, StoredEvent target) {
        return store.get(startKey(room, target.getId()).toByteArray()) != null;
    }

    /**
     * Returns the redaction of {@code target} that takes effect and has the least (sequence, ID), or null.
     *
     * @param suppressionListener receives the position of each redaction of {@code target} that is suppressed
     */
    @Nullable
    StoredEvent findRedaction(StoredEvent target, IntConsumer suppressionListener) {
        IntList positions = new IntArrayList();
        store.scanPrefix(
                startKey(room, target.getId()).toByteArray(),
                (_, value) -> value.length == 0 || positions.add(new ByteReader(value).readInt()));
        List<StoredEvent> applied = new ArrayList<>();
        for (int position : positions) {
            StoredEvent redaction = room.getEvent(position);
            switch (computeEffect(redaction, target)) {
                case APPLIED -> applied.add(redaction);
                case SUPPRESSED -> suppressionListener.accept(position);
                case INVALID -> {}
            }
        }
        return applied.stream().min(PRECEDENCE).orElse(null);
    }

    /** Returns the stored event that {@code redaction} names, or null. */
    public @Nullable StoredEvent findTarget(StoredEvent redaction) {
        EventId targetId = Contents.findRedactedId(redaction.getBody());
        int position = targetId == null ? NO_EVENT : room.findPosition(targetId);
        return position < 0 ? null : room.getEvent(position);
    }

    public Effect computeEffect(StoredEvent redaction, @Nullable StoredEvent target) {
        if (target == null || !target.isAccepted() || target.isMerge()) {
            return Effect.INVALID;
        }
        String sender = redaction.getBody().sender();
        boolean isSameServer = room.getOrigin(target).getCertificate().name().equals(Identifiers.getServerName(sender));
        if (!isSameServer && !hadPower(redaction, sender)) {
            return Effect.INVALID;
        }
        return !seals.isVoid(redaction, sender) && (isSameServer || precedesLossOfPower(redaction, sender))
                ? Effect.APPLIED
                : Effect.SUPPRESSED;
    }

    private static boolean hasRedactLevel(RoomState state, String userId) {
        return new Demotions.RedactRight(userId).isGrantedBy(state);
    }

    private boolean hadPower(StoredEvent redaction, String sender) {
        return hasRedactLevel(room.getState(redaction.getFrontierBefore()), sender);
    }

    private boolean precedesLossOfPower(StoredEvent redaction, String sender) {
        RoomState state = room.getCurrentState();
        if (state.getMembership(sender) != Membership.JOIN) {
            StateEvent departure = Memberships.findDeparture(state.get(EventTypes.MEMBER, sender));
            if (departure == null || !ancestry.isInPast(room, redaction, departure.getPosition())) {
                return false;
            }
        }
        if (hasRedactLevel(state, sender)) {
            return true;
        }
        StateEvent demotion = demotions.findDemotion(new Demotions.RedactRight(sender));
        return demotion != null && ancestry.isInPast(room, redaction, demotion.getPosition());
    }

    private static ByteWriter startKey(Room room, EventId targetId) {
        ByteWriter key = Table.REDACTIONS.startKey().writeInt(room.getNumber());
        targetId.write(key);
        return key;
    }
}

package org.dunmore.weft.federation.erasure;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Applies the proofs that arrive outside of packs and erasure events. */
final class ReceivedProofs {
    /** Shares its table with the rows of {@link ProofIndex}. The key ends with the position of an event that such a proof has erased. */
    private static final int RECEIVED_ROW = 3;

    private final NodeContext context;
    private final ProofPublisher republisher;
    private final BooleanSupplier storageAvailable;

    ReceivedProofs(NodeContext context, ProofPublisher republisher, BooleanSupplier storageAvailable) {
        this.context = context;
        this.republisher = republisher;
        this.storageAvailable = storageAvailable;
    }

    /** Erases the stored targets of the valid {@code proofs}. Returns false if a full disk prevents that. */
    boolean applyProofs(RoomId roomId, List<ProofEntry> proofs) {
        if (!storageAvailable.getAsBoolean()) {
            return false;
        }
        Room room = context.rooms().findRoom(roomId);
        if (room != null) {
            proofs.forEach(entry -> applyProof(room, entry));
        }
        return true;
    }

    /** An honest sender has the proof from an erasure event, so a server that has left writes none until it rejoins. */
    boolean postponesPublication(Room room, int position) {
        return !room.getServers().isJoined(context.getServerName())
                && context.store().get(createKey(room, position)) != null;
    }

    void removeMark(Room room, int position) {
        context.store().delete(createKey(room, position));
    }

    static boolean isValidProof(NodeContext context, Room room, StoredEvent target, ErasureProof proof) {
        return target.isErasable()
                && target.hasVerifiableRemnant()
                && proof.isValidFor(target.getId(), room.getOrigin(target).getCertificate(), context.trustRoot());
    }

    private void applyProof(Room room, ProofEntry entry) {
        int position = room.findPosition(entry.targetId());
        if (position >= 0
                && room.getEvent(position).getErasureProof() == null
                && isValidProof(context, room, room.getEvent(position), entry.proof())) {
            room.eraseContent(position, entry.proof());
            republisher.addEntry(room, position);
            context.store().put(createKey(room, position), new byte[0]);
        }
    }

    private static byte[] createKey(Room room, int position) {
        return Table.PROOF_NOTICES.createKey(room.getNumber(), RECEIVED_ROW, position);
    }
}

package org.dunmore.weft.server.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoreRepair;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.invite.Invites;
import org.dunmore.weft.server.config.ConfigException;

/** Checks a database that no server has open: checksums, certificates, hashes, signatures, verdicts and indexes. */
public final class DataVerifier {
    private DataVerifier() {}

    /** The signatures to verify. Each takes about five times as long as the other checks of its event. */
    public enum Signatures {
        ALL,
        /** Those of the ends of the chains, which cover all earlier events by their hashes. Only checksums cover the others. */
        CHAIN_ENDS
    }

    /** Returns a description of the content. Throws {@link ConfigException} or {@link StorageException}. */
    public static String verifyDirectory(Path directory, ServerIdentity identity, TrustRoot trustRoot) {
        return verifyDirectory(directory, identity, trustRoot, Signatures.ALL);
    }

    public static String verifyDirectory(
            Path directory, ServerIdentity identity, TrustRoot trustRoot, Signatures signatures) {
        if (!Database.hasDatabase(directory) && Files.notExists(directory.resolve(Mirror.DIRECTORY_NAME))) {
            throw new ConfigException(directory + " holds no Weft data");
        }
        try (Database database = Database.openForVerification(directory)) {
            database.verifyChecksums();
            KeyValueStore store = new OverlayStore(database);
            DataOwner.claimStore(store, identity.certificate().name(), trustRoot);
            // The repair of the next start stays in the heap here.
            StoreRepair.repairOnce(store, identity);
            List<Room> rooms = new RoomRegistry(store, identity, System::currentTimeMillis).getRooms();
            for (Room room : rooms) {
                verifyRoom(store, room, trustRoot, signatures);
                new IndexVerifier(store, room).verifyIndexes();
            }
            return rooms.stream().mapToLong(Room::getLength).sum() + " events in " + rooms.size() + " rooms";
        } catch (StorageException e) {
            throw e.isDamage() && Files.exists(directory.resolve(CommitMarker.FILE_NAME))
                    ? new ConfigException(
                            e.getMessage()
                                    + "; the server repairs that when it reads the file, at the latest in \"weft erase\"",
                            e)
                    : e;
        } catch (MalformedDataException e) {
            throw new ConfigException(directory + " is damaged: " + e.getMessage(), e);
        }
    }

    /** Throws {@link ConfigException} for rows that a start deletes. They prevent neither a backup nor a restore. */
    public static void requireReadableRows(Path directory) {
        try (Database database = Database.openForVerification(directory)) {
            List<String> descriptions = Invites.listUnreadableReports(new OverlayStore(database));
            if (!descriptions.isEmpty()) {
                throw new ConfigException(directory + " holds " + String.join(", ", descriptions)
                        + "; the next start of the server deletes that");
            }
        }
    }

    private static void verifyRoom(KeyValueStore store, Room room, TrustRoot trustRoot, Signatures signatures) {
        for (Origin origin : room.getChains().getOrigins()) {
            ServerCertificate stored = origin.getCertificate();
            ServerCertificate verified = trustRoot.verifyCertificate(stored.encoded());
            if (!verified.key().equals(stored.key()) || !verified.name().equals(stored.name())) {
                throw new MalformedDataException("room " + room.getId() + " has a wrong origin " + stored.name());
            }
        }
        BitSet endPositions = new BitSet();
        for (int position = 0; position < room.getLength(); position++) {
            StoredEvent stored = room.getEvent(position);
            if (stored.isEvicted()) {
                requireProperty(
                        ChunkReference.findReference(store, room.getNumber(), position) != null,
                        room,
                        stored,
                        "is evicted, but the key of its chunk is missing");
            } else {
                verifyEvent(room, stored);
                if (signatures == Signatures.ALL) {
                    verifySignature(room, stored);
                }
            }
            // Coverage passes from an event to its previous, so only the end of each chain needs its own signature.
            endPositions.set(position);
            if (stored.getSequence() > 1) {
                endPositions.clear(stored.getParentPositions()[0]);
            }
        }
        endPositions.stream().mapToObj(room::getEvent).forEach(stored -> {
            requireProperty(stored.hasSignature(), room, stored, "is covered by no signature");
            if (!stored.isEvicted()) {
                verifySignature(room, stored);
            }
        });
    }

    private static void verifySignature(Room room, StoredEvent stored) {
        byte[] signature = stored.getSignature();
        requireProperty(
                signature == null
                        || Ed25519.verifySignature(
                                room.getOrigin(stored).getCertificate().key(),
                                EventCodec.getSignedBytes(stored.getId()),
                                signature),
                room,
                stored,
                "has an invalid signature");
    }

    private static void verifyEvent(Room room, StoredEvent stored) {
        Event event = room.rebuildEvent(stored);
        requireProperty(event.id().equals(stored.getId()), room, stored, "does not match its hash");
        if (!stored.isMerge()) {
            String originName = room.getOrigin(stored).getCertificate().name();
            requireProperty(
                    Identifiers.isUserOfServer(event.body().sender(), originName),
                    room,
                    stored,
                    "has a sender of another server");
            boolean authorized = room.getStateGraph().findViolation(stored.getFrontierBefore(), event) == null;
            requireProperty(authorized == stored.isAccepted(), room, stored, "has a wrong verdict");
        }
    }

    private static void requireProperty(boolean holds, Room room, StoredEvent event, String violation) {
        if (!holds) {
            throw new MalformedDataException("event " + event.getId() + " in room " + room.getId() + " " + violation);
        }
    }
}

package org.dunmore.weft.federation.receipt;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.jspecify.annotations.Nullable;

/** Keeps the highest version of each subject's receipt. */
final class ReceiptStore {
    enum Outcome {
        VALID,
        OUTDATED,
        /** The subject is not joined, or the key is not the current one. This server or the sender may lag. */
        UNKNOWN_SUBJECT,
        FORGED
    }

    /** Up to this many rows in a room, the receipts of former members stay, because a merge can restore a join. */
    private static final int MAX_RETAINED_COUNT = 2048;

    private final NodeContext context;
    private final Directory directory;

    ReceiptStore(NodeContext context, Directory directory) {
        this.context = context;
        this.directory = directory;
    }

    boolean hasReceipts(Room room) {
        return !context.store()
                .listKeys(
                        Table.SIGNED_RECEIPTS.createKey(room.getNumber()),
                        Table.SIGNED_RECEIPTS.createKey(room.getNumber() + 1),
                        1)
                .isEmpty();
    }

    @Nullable
    ReadReceipt findReceipt(Room room, String subject) {
        byte[] value = context.store().get(createKey(room, subject));
        return value == null ? null : ReadReceipt.read(new ByteReader(value));
    }

    List<ReadReceipt> readReceipts(Room room) {
        List<ReadReceipt> receipts = new ArrayList<>();
        context.store()
                .scanPrefix(
                        Table.SIGNED_RECEIPTS.createKey(room.getNumber()),
                        (_, value) -> receipts.add(ReadReceipt.read(new ByteReader(value))));
        return receipts;
    }

    /** Returns the receipts whose subject is joined and whose key is current. It signs this server's again if its key was replaced. */
    List<ReadReceipt> loadReceipts(Room room) {
        List<ReadReceipt> receipts = readReceipts(room);
        receipts.replaceAll(receipt -> receipt.getServerName().equals(context.getServerName())
                        && receipt.generation()
                                != context.identity().certificate().generation()
                ? signReceipt(room, receipt.subject(), receipt.ranges())
                : receipt);
        boolean namesReaders = ReceiptGate.namesReaders(room);
        List<ReadReceipt> validReceipts = new ArrayList<>();
        for (ReadReceipt receipt : receipts) {
            if (hasKnownSubject(room, receipt, namesReaders)) {
                validReceipts.add(receipt);
            } else if (receipts.size() > MAX_RETAINED_COUNT) {
                context.store().delete(createKey(room, receipt.subject()));
            }
        }
        return validReceipts;
    }

    ReadReceipt signReceipt(Room room, String subject, List<ReadRange> ranges) {
        ReadReceipt previous = findReceipt(room, subject);
        long version = Math.max(context.scheduler().getWallMillis(), previous == null ? 0 : previous.version() + 1);
        ReadReceipt receipt = ReadReceipt.signReceipt(context.identity(), room.getId(), subject, version, ranges);
        writeReceipt(room, receipt);
        return receipt;
    }

    Outcome checkReceipt(Room room, ReadReceipt receipt) {
        if (!hasKnownSubject(room, receipt, ReceiptGate.namesReaders(room))) {
            return Outcome.UNKNOWN_SUBJECT;
        }
        if (isOutdated(room, receipt)) {
            return Outcome.OUTDATED;
        }
        if (!receipt.isSignedBy(
                requireNonNull(directory.findCertificate(receipt.getServerName()))
                        .key(),
                room.getId())) {
            return Outcome.FORGED;
        }
        return Outcome.VALID;
    }

    /** Stores a {@link Outcome#VALID} receipt, and returns false if a later one was stored since its check. */
    boolean storeIfNewer(Room room, ReadReceipt receipt) {
        boolean isNewer = !isOutdated(room, receipt);
        if (isNewer) {
            writeReceipt(room, receipt);
        }
        return isNewer;
    }

    private boolean isOutdated(Room room, ReadReceipt receipt) {
        ReadReceipt stored = findReceipt(room, receipt.subject());
        return stored != null && stored.generation() == receipt.generation() && stored.version() >= receipt.version();
    }

    private boolean hasKnownSubject(Room room, ReadReceipt receipt, boolean namesReaders) {
        boolean isJoined = namesReaders
                ? room.getCurrentState().getMembership(receipt.getReaderName()) == Membership.JOIN
                : room.getServers().isJoined(receipt.subject());
        ServerCertificate certificate = isJoined ? directory.findCertificate(receipt.getServerName()) : null;
        return certificate != null
                && certificate.generation() == receipt.generation()
                && directory.isCurrent(certificate);
    }

    /** Stores a receipt from the server log unless the stored one is as new, and returns whether it did. */
    boolean restoreOwnReceipt(Room room, ReadReceipt receipt) {
        ReadReceipt stored = findReceipt(room, receipt.subject());
        boolean isLater = stored == null || stored.version() < receipt.version();
        if (isLater) {
            // The version stays, so that a later receipt from a peer still wins.
            writeReceipt(
                    room,
                    ReadReceipt.signReceipt(
                            context.identity(), room.getId(), receipt.subject(), receipt.version(), receipt.ranges()));
        }
        return isLater;
    }

    private void writeReceipt(Room room, ReadReceipt receipt) {
        ByteWriter value = new ByteWriter();
        receipt.write(value);
        context.store().put(createKey(room, receipt.subject()), value.toByteArray());
    }

    private static byte[] createKey(Room room, String subject) {
        return Table.SIGNED_RECEIPTS
                .startKey()
                .writeInt(room.getNumber())
                .writeString(subject)
                .toByteArray();
    }
}

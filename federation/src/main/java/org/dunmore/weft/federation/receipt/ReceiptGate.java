package org.dunmore.weft.federation.receipt;

import java.util.List;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.jspecify.annotations.Nullable;

/** The read receipts that the servers of a room share. */
public interface ReceiptGate {
    /** In a room with more joined users, each server shares only counts. */
    int MAX_NAMED_READERS = 250;

    /** Returns whether the subjects of the receipts of {@code room} are users, and not servers. */
    static boolean namesReaders(Room room) {
        return room.getServers().countJoinedUsers() <= MAX_NAMED_READERS;
    }

    /** Signs and sends a receipt that replaces the earlier one of {@code subject}: a local user or this server. */
    void publishReceipt(Room room, String subject, List<ReadRange> ranges);

    @Nullable
    ReadReceipt findReceipt(Room room, String subject);

    /** Returns the receipts whose subject {@link ReadReceipt#isSeenSubject}, also those of former members. */
    List<ReadReceipt> listSeenRecords(Room room);

    /** Sets the callback for the subject of each receipt that a peer delivers. After a restore that can be a local user. */
    void setListener(BiConsumer<Room, String> listener);
}

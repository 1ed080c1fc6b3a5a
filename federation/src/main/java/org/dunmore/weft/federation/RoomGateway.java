package org.dunmore.weft.federation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.report.UserDirectory;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.jspecify.annotations.Nullable;

/** What the client API needs from federation. Futures complete on the protocol's thread, by a timeout at the latest. */
public interface RoomGateway {
    /**
     * Completes when this server may author events in {@code roomId}. After a start that waits for peers to
     * return this server's own chain; otherwise it is already complete. It never fails.
     */
    CompletableFuture<Void> prepareSend(RoomId roomId);

    /** Like {@link #prepareSend}, but does not wait for the end of pending restrictions, which the caller must check. */
    default CompletableFuture<Void> prepareClientSend(RoomId roomId) {
        return prepareSend(roomId);
    }

    /** Like {@link #prepareSend}, for events without a state key, which need not wait for a pack's authorization. */
    default CompletableFuture<Void> prepareMessage(RoomId roomId) {
        return prepareSend(roomId);
    }

    /**
     * Completes when this server holds the room's history, so that the caller can author the join of {@code userId}.
     * It is already complete if a local user is joined. Fails with {@link RemoteFailureException}.
     *
     * @param candidateServers servers to ask first; an inviting server and connected peers are asked too
     */
    CompletableFuture<Void> prepareJoin(RoomId roomId, String userId, List<String> candidateServers);

    /** Ends the invite that {@link #getInvites} lists, and tells the room in the background, without fetching any of it. */
    void declineInvite(String userId, RoomId roomId);

    /** Returns the invites of {@code userId} that other servers delivered to rooms without a joined local user. */
    List<RemoteInvite> getInvites(String userId);

    /** Returns the rooms for which other servers have reported a pending or a recently ended invite of {@code userId}. */
    List<RoomId> listInviteRoomIds(String userId);

    /** Returns every user for whom {@link #listInviteRoomIds} is not empty, with or without an account. */
    Set<String> listInvitedUserIds();

    /** Returns whether the invite that this server's copy of the room has for {@code userId} was declined, or has ended elsewhere. */
    boolean isInviteWithdrawn(String userId, RoomId roomId);

    /** Sets the test by which inviting servers are told whether a local user ID has an account. */
    void setAccountPredicate(Predicate<String> hasAccount);

    /** Returns the pending invites by local users that are not known to have reached their users, the newest first. */
    List<UndeliveredInvite> listUndeliveredInvites(RoomId roomId);

    /** Registers a callback that receives the user ID whenever {@link #getInvites} or {@link #isInviteWithdrawn} changes. */
    void addInviteListener(Consumer<String> listener);

    /** Sends an opaque request of at most 4 KiB to another server. Fails with {@link RemoteFailureException}. */
    CompletableFuture<byte[]> sendQuery(String serverName, byte[] request);

    /** Sets the function from a peer's name and request to the response, which is at most 256 KiB. */
    void setQueryHandler(BiFunction<String, byte[], byte[]> handler);

    /** Returns an inactive probe that can offer the event at {@code position} to {@code serverName} directly. */
    OriginProbe createProbe(RoomId roomId, int position, String serverName);

    /** Returns how much of the CPU large gaps need now, so that bulk work for clients can leave it to them. */
    CatchUpState getCatchUpState();

    /** Returns every other server that this one knows of. */
    List<PeerStatus> getPeerStatuses();

    /** Returns whether the newest known key of {@code serverName} is revoked. */
    boolean isServerRevoked(String serverName);

    /** Returns the servers to which a chain of links leads, according to their status reports. */
    Set<String> listReportedContacts();

    /** Returns the IDs of the files that {@code content} cites, and to which the event at {@code position} gives no verified right. */
    Set<String> listUnverifiedFiles(Room room, int position, byte[] content);

    /** Asks the members of {@code room} for those of {@code fileIds} that the event at {@code position} cites, which verifies its citations. */
    void fetchCitedFiles(Room room, int position, Set<String> fileIds, String userId);

    /** Returns the key with which this server signs its statements for rooms that it is not in. */
    ServerIdentity getIdentity();

    TrustRoot getTrustRoot();

    RecoveryGate getRecovery();

    ServerLogGate getServerLog();

    /** Call it anew for each use that may send, because only calls of this gateway are followed by a poll. */
    MailboxGateway getMailbox();

    /** Delays the response of the running query handler until its writes are durable. */
    default void syncBeforeResponse() {}

    ReceiptGate getReceipts();

    UserDirectory getUserDirectory();

    /** Returns the store through which replicated tables must be written. */
    ReplicatedStore getReplicatedStore();

    RoomStatus getRoomStatus(RoomId roomId);

    /** Returns whether any peer claims that events are on their way, also one whose join has not arrived. */
    boolean hasPendingEvents(RoomId roomId);

    /** Returns the sender of a ban of {@code userId} that waits behind pending events of {@code room}, or null. */
    @Nullable
    String findAdvanceBanSender(Room room, String userId);

    /** Asks the reachable member servers whether they hold an event, and names those that do, this one included. */
    CompletableFuture<Set<String>> findHolders(RoomId roomId, EventId eventId);

    /** Returns how far room batches have carried this server's own event at {@code position} toward {@code serverName}. */
    default BatchProgress getBatchProgress(Room room, int position, String serverName) {
        return BatchProgress.NONE;
    }

    /** The progress of an event on the path through homes. */
    enum BatchProgress {
        /** No batch is due, because the room's links deliver the event or that server takes no batches. */
        NONE,
        /** It is only on this server. */
        WAITING,
        /** A home has said that it holds the event's batch. */
        AT_HOME,
        /** That server has signed a receipt for the batch, or has named the event or a descendant. */
        DELIVERED
    }

    /** The catch-ups of all rooms together. */
    enum CatchUpState {
        NONE,
        /** A large gap is arriving, and all of its packs so far are imported. */
        RECEIVING,
        /** Packs of a large gap wait for the CPU. */
        IMPORTING
    }

    /**
     * A room's replication as this server sees it. Other servers' claims go into it unverified.
     *
     * @param unreachableSince the wall-clock time since which each member server has been out of contact
     * @param pendingEventCount the events that peers have announced in a running catch-up and not yet delivered
     * @param hasUnlinkedMember whether a member is out of contact, or in contact only through homes, which show no absence
     */
    record RoomStatus(
            List<String> memberServers,
            Map<String, Long> unreachableSince,
            int pendingEventCount,
            boolean hasUnlinkedMember) {
        public RoomStatus(List<String> memberServers, Map<String, Long> unreachableSince, int pendingEventCount) {
            this(memberServers, unreachableSince, pendingEventCount, !unreachableSince.isEmpty());
        }
    }

    /**
     * An invite to a room whose history this server does not follow.
     *
     * @param strippedState the room's description and, last, the invite itself; the content is not validated
     */
    record RemoteInvite(RoomId roomId, EventId eventId, List<EventBody> strippedState) {}

    /** An invite that was written at the wall-clock time {@code timestamp} and has not reached {@code userId}. */
    record UndeliveredInvite(String userId, Cause cause, long timestamp) {
        /** The client API shows these names in lower case, and docs/reference/client-api.md defines them. */
        public enum Cause {
            SENDING,
            UNREACHABLE,
            /** The invitee's server is unreachable too. */
            AT_HOME,
            UNKNOWN_SERVER,
            UNKNOWN_USER,
            INBOX_FULL,
            DROPPED,
            OUTDATED_SERVER
        }
    }
}

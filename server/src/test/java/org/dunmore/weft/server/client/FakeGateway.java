package org.dunmore.weft.server.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.RoomGateway.RemoteInvite;
import org.dunmore.weft.federation.RoomGateway.RoomStatus;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.federation.report.UserDirectory;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.jspecify.annotations.Nullable;

/** Federation as the client API sees it, under a test's control. */
final class FakeGateway implements RoomGateway {
    static final List<RoomVersion> VERSIONS_AFTER_12 =
            Stream.of(RoomVersion.values()).skip(1).toList();

    final Map<String, FakeGateway> reachablePeers = new HashMap<>();
    final Map<String, List<RemoteInvite>> invitesByUser = new HashMap<>();
    final Map<String, Long> unreachableSince = new HashMap<>();
    CompletableFuture<Void> sendReadiness = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> joinOutcome = CompletableFuture.completedFuture(null);
    Function<RoomId, CompletableFuture<Void>> historyFetcher = _ -> joinOutcome;

    /** The real gateway hides the invites to a room that has a joined local user. */
    boolean hidesInvites;

    RecoveryGate recovery = new FinishedRecovery();
    ReplicatedStore replicatedStore;
    ServerIdentity identity;
    TrustRoot trustRoot;
    int syncedResponseCount;
    boolean logVerified = true;
    boolean mayLackRows;
    boolean mayRowsReturn;
    boolean hasReturnedAccountRows;
    boolean awaitsRecoveryKey;
    final Set<String> unverifiedFileIds = new HashSet<>();
    final List<Runnable> completionListeners = new ArrayList<>();
    final FakeMailbox mailbox = new FakeMailbox();
    final Map<String, String> advanceBanSenders = new HashMap<>();
    int pendingEventCount;
    Set<String> holderNames = Set.of("a.test");
    BiFunction<Integer, String, BatchProgress> batchProgress = (_, _) -> BatchProgress.NONE;
    boolean hasSilentPeers;
    final Set<String> silentPeerNames = new HashSet<>();
    CatchUpState catchUpState = CatchUpState.NONE;
    List<PeerStatus> peerStatuses = List.of();
    Set<String> reportedContacts = Set.of();
    Set<String> revokedServerNames = Set.of();
    List<String> lastCandidateServers = List.of();
    BiFunction<String, byte[], byte[]> queryHandler;
    private final Map<String, ReadReceipt> receiptsBySubject = new HashMap<>();
    private BiConsumer<Room, String> receiptListener;

    /** Delivers {@code receipt} as a peer does. A subject has one receipt for all rooms. */
    void deliverReceipt(Room room, ReadReceipt receipt) {
        receiptsBySubject.put(receipt.subject(), receipt);
        receiptListener.accept(room, receipt.subject());
    }

    @Override
    public Set<String> listUnverifiedFiles(Room room, int position, byte[] content) {
        return unverifiedFileIds.stream()
                .filter(new String(content, StandardCharsets.UTF_8)::contains)
                .collect(Collectors.toSet());
    }

    @Override
    public void fetchCitedFiles(Room room, int position, Set<String> fileIds, String userId) {}

    @Override
    public Set<String> listReportedContacts() {
        return reportedContacts;
    }

    @Override
    public List<PeerStatus> getPeerStatuses() {
        return peerStatuses;
    }

    @Override
    public boolean isServerRevoked(String serverName) {
        return revokedServerNames.contains(serverName);
    }

    @Override
    public ReplicatedStore getReplicatedStore() {
        return replicatedStore;
    }

    @Override
    public void syncBeforeResponse() {
        syncedResponseCount++;
    }

    /** Merges the records of {@code source}, as a replica returns them, and completes the server log. */
    void returnRecords(ApiFixture server, MemoryStore source) {
        ApiFixture.runOnLoop(() -> {
            server.addReplacedLog(source, server.store);
            LogInbox.mergeRecords(replicatedStore);
            mayLackRows = false;
            mayRowsReturn = false;
            completionListeners.forEach(Runnable::run);
        });
    }

    @Override
    public ServerLogGate getServerLog() {
        return new ServerLogGate() {
            @Override
            public boolean areRowsReady() {
                return true;
            }

            @Override
            public boolean areRoomsReady() {
                return true;
            }

            @Override
            public boolean mayLackRows() {
                boolean hasLoss =
                        recovery.isLossSuspected() || recovery.getStatus().recovering();
                return mayLackRows || (hasLoss && (recovery.mayLackEvents(null) || !recovery.isReady(null)));
            }

            @Override
            public boolean mayLackAccountRows() {
                return mayLackRows() && !hasReturnedAccountRows;
            }

            @Override
            public boolean mayRowsReturn() {
                return mayRowsReturn || mayLackRows();
            }

            @Override
            public void addCompletionListener(Runnable listener) {
                completionListeners.add(listener);
            }

            @Override
            public boolean isVerified() {
                return logVerified;
            }

            @Override
            public boolean mayBeRolledBack() {
                return !logVerified;
            }

            @Override
            public boolean awaitsRecoveryKey() {
                return awaitsRecoveryKey;
            }

            @Override
            public boolean hasUnreturnedRecords() {
                return false;
            }
        };
    }

    @Override
    public FakeMailbox getMailbox() {
        return mailbox;
    }

    @Override
    public UserDirectory getUserDirectory() {
        return new UserDirectory() {
            @Override
            public void publishUsers(List<ListedUser> users) {}

            @Override
            public int countParts() {
                return 0;
            }

            @Override
            public void visitPart(int index, BiConsumer<String, String> visitor) {}
        };
    }

    @Override
    public ReceiptGate getReceipts() {
        return new ReceiptGate() {
            @Override
            public void publishReceipt(Room room, String subject, List<ReadReceipt.ReadRange> ranges) {}

            @Override
            public @Nullable ReadReceipt findReceipt(Room room, String subject) {
                return receiptsBySubject.get(subject);
            }

            @Override
            public List<ReadReceipt> listSeenRecords(Room room) {
                return List.of();
            }

            @Override
            public void setListener(BiConsumer<Room, String> listener) {
                receiptListener = listener;
            }
        };
    }

    @Override
    public ServerIdentity getIdentity() {
        return identity;
    }

    @Override
    public TrustRoot getTrustRoot() {
        return trustRoot;
    }

    @Override
    public RecoveryGate getRecovery() {
        return recovery;
    }

    @Override
    public CompletableFuture<Void> prepareSend(RoomId roomId) {
        return sendReadiness;
    }

    @Override
    public CompletableFuture<Void> prepareJoin(RoomId roomId, String userId, List<String> candidateServers) {
        lastCandidateServers = candidateServers;
        return historyFetcher.apply(roomId);
    }

    @Override
    public List<RoomId> listInviteRoomIds(String userId) {
        return getInvites(userId).stream().map(RemoteInvite::roomId).toList();
    }

    @Override
    public Set<String> listInvitedUserIds() {
        return invitesByUser.keySet();
    }

    /** A user's own member event ends the invite, as in the real gateway. */
    void observeRooms(RoomRegistry rooms) {
        rooms.addTypeListener(EventTypes.MEMBER, (room, event) -> {
            if (event.getSender().equals(event.getBody().stateKey())) {
                declineInvite(event.getSender(), room.getId());
            }
        });
    }

    @Override
    public List<RemoteInvite> getInvites(String userId) {
        return hidesInvites ? List.of() : invitesByUser.getOrDefault(userId, List.of());
    }

    void addInvite(String userId, RoomId roomId, EventId eventId, EventBody invite) {
        invitesByUser
                .computeIfAbsent(userId, _ -> new ArrayList<>())
                .add(new RemoteInvite(roomId, eventId, List.of(invite)));
    }

    @Override
    public void declineInvite(String userId, RoomId roomId) {
        invitesByUser
                .getOrDefault(userId, new ArrayList<>())
                .removeIf(invite -> invite.roomId().equals(roomId));
    }

    @Override
    public boolean isInviteWithdrawn(String userId, RoomId roomId) {
        return false;
    }

    @Override
    public void setAccountPredicate(Predicate<String> hasAccount) {}

    @Override
    public List<UndeliveredInvite> listUndeliveredInvites(RoomId roomId) {
        return List.of();
    }

    @Override
    public void addInviteListener(Consumer<String> listener) {}

    @Override
    public CompletableFuture<byte[]> sendQuery(String serverName, byte[] request) {
        if (hasSilentPeers || silentPeerNames.contains(serverName)) {
            return new CompletableFuture<>();
        }
        FakeGateway peer = reachablePeers.get(serverName);
        return peer == null
                ? CompletableFuture.failedFuture(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE, serverName + " is unreachable"))
                : CompletableFuture.completedFuture(peer.queryHandler.apply("peer.test", request));
    }

    @Override
    public void setQueryHandler(BiFunction<String, byte[], byte[]> handler) {
        queryHandler = handler;
    }

    @Override
    public OriginProbe createProbe(RoomId roomId, int position, String serverName) {
        return new FakeOriginProbe();
    }

    @Override
    public CatchUpState getCatchUpState() {
        return catchUpState;
    }

    @Override
    public String findAdvanceBanSender(Room room, String userId) {
        return advanceBanSenders.get(userId);
    }

    @Override
    public boolean hasPendingEvents(RoomId roomId) {
        return pendingEventCount > 0;
    }

    @Override
    public RoomStatus getRoomStatus(RoomId roomId) {
        return new RoomStatus(List.of(), unreachableSince, pendingEventCount);
    }

    @Override
    public BatchProgress getBatchProgress(Room room, int position, String serverName) {
        return batchProgress.apply(position, serverName);
    }

    @Override
    public CompletableFuture<Set<String>> findHolders(RoomId roomId, EventId eventId) {
        return CompletableFuture.completedFuture(holderNames);
    }
}

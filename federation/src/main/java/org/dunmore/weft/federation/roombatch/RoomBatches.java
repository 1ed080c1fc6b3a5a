package org.dunmore.weft.federation.roombatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.live.BatchRoutes;
import org.dunmore.weft.federation.mailbox.RoomLane;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.receipt.ReceiptExchange;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.serverlog.ServerLog;
import org.dunmore.weft.federation.wire.RoomSection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the changes of small rooms to their members' queues, and received batches to their rooms. */
public final class RoomBatches implements BatchRoutes {
    private static final long MEMBERS_POLL_MILLIS = 100;

    /** A member whose batches have had no receipt for this long counts as unreachable. */
    private static final long MAX_CONTACT_DELAY_MILLIS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(RoomBatches.class);

    private final BatchContext context;
    private final Replicator replicator;
    private final BiConsumer<Peer, RoomId> importListener;
    private final SectionImports imports;
    private final MemberProbes probes;
    private final Alarm alarm;
    private final Map<Peer, PeerRooms> roomsByPeer = new LinkedHashMap<>();

    /** The servers that have or had a {@link RoomMember} in each room. */
    private final Map<Room, Set<PeerRooms>> peersByRoom = new HashMap<>();

    private final Set<Room> changedRooms = new LinkedHashSet<>();
    private final Set<Room> laggingRooms = new HashSet<>();
    private boolean isStarted;

    /** {@code importListener} runs in each task that may have stored events of a batch. */
    public RoomBatches(
            NodeContext node,
            PeerManager peers,
            Replicator replicator,
            RoomLane lane,
            ReceiptExchange receipts,
            ServerLog serverLog,
            BiConsumer<Peer, RoomId> importListener) {
        this.replicator = replicator;
        this.importListener = importListener;
        context = new BatchContext(node, peers, lane, receipts, serverLog);
        imports = new SectionImports(context, new ImportListener());
        probes = new MemberProbes(context, roomsByPeer.keySet());
        alarm = new Alarm(node.scheduler(), this::processChanges);
        lane.setHandler(new LaneHandler());
        node.rooms().addAppendListener(this::handleChanged);
        node.rooms()
                .addErasureListener(
                        (room, position, _) -> listPeers(room).forEach(rooms -> rooms.handleErasure(room, position)));
        node.rooms().addDeletionListener(this::removeRoom);
        receipts.setPublishListener(this::handleOwnReceipt);
        serverLog.setBatchPredicate(this::isInContact);
    }

    @Override
    public boolean mayUseBatches(RoomReplica replica, Peer member) {
        return context.usesBatches(replica) && context.lane().isUsable(member);
    }

    /** A member without batches needs the whole tree. */
    @Override
    public boolean replacesDial(RoomReplica replica, Peer member) {
        return !member.isConnected()
                && context.usesBatches(replica)
                && context.lane().replacesDial(member)
                && replica.getMembers().stream().noneMatch(context.lane()::lacksFeature);
    }

    /** Returns whether batches replace the dial of {@code member}, a home is reachable, and no receipt is late. */
    private boolean isInContact(Room room, Peer member) {
        RoomReplica replica = replicator.findReplica(room.getId());
        PeerRooms rooms = roomsByPeer.get(member);
        return replica != null
                && replacesDial(replica, member)
                && context.lane().findContactStartMillis(member) != Scheduler.NEVER
                && (rooms == null || context.getNow() - rooms.getWaitingSinceMillis() < MAX_CONTACT_DELAY_MILLIS);
    }

    /** Returns those of the room's unlinked members, with their values in {@code unlinkedSince}, that are not {@link #isInContact}. */
    public Map<String, Long> selectUnreachableMembers(Room room, Map<String, Long> unlinkedSince) {
        Map<String, Long> unreachableSince = new TreeMap<>(unlinkedSince);
        unreachableSince
                .keySet()
                .removeIf(
                        name -> isInContact(room, context.peers().getDirectory().getPeer(name)));
        return unreachableSince;
    }

    /** See {@link RoomGateway#getBatchProgress}. */
    public RoomGateway.BatchProgress getProgress(Room room, int position, String serverName) {
        PeerRooms rooms = roomsByPeer.get(context.peers().getDirectory().findPeer(serverName));
        return rooms == null ? RoomGateway.BatchProgress.NONE : rooms.getProgress(room, position);
    }

    /** Call it after a change of the connection, the features or the descriptor of {@code peer}. */
    public void handlePeerChanged(Peer peer) {
        PeerRooms rooms = roomsByPeer.get(peer);
        if (rooms != null) {
            rooms.handlePeerChanged();
            if (peer.isUnreachable()) {
                probes.scheduleProbe();
            }
        }
    }

    private void handleChanged(Room room) {
        if (isStarted && changedRooms.add(room)) {
            alarm.wakeNow();
        }
    }

    private void processChanges() {
        for (Room room : changedRooms.isEmpty() ? List.<Room>of() : List.copyOf(changedRooms)) {
            RoomReplica replica = room.isDeleted() ? null : replicator.findReplica(room.getId());
            if (replica != null) {
                openMembers(replica);
            }
            changedRooms.remove(room);
            // The list of members lags while a stream has packs.
            if (replica != null && context.usesBatches(replica) && replica.hasQueuedPacks() && laggingRooms.add(room)) {
                context.getScheduler().scheduleAction(context.getNow() + MEMBERS_POLL_MILLIS, () -> {
                    laggingRooms.remove(room);
                    handleChanged(room);
                });
            }
        }
    }

    private void openMembers(RoomReplica replica) {
        for (PeerRooms rooms : listPeers(replica.getRoom())) {
            if (rooms.findMember(replica.getRoom()) != null) {
                var _ = rooms.openMember(replica);
            }
        }
        if (context.usesBatches(replica)) {
            listAdmittingPeers(replica).forEach(peer -> openMember(replica, peer));
        }
    }

    /** The replica's own list lags behind a join, and no further event may follow that. */
    private List<Peer> listAdmittingPeers(RoomReplica replica) {
        if (replica.hasQueuedPacks()) {
            return replica.listAdmittingPeers();
        }
        Set<String> names = replica.getRoom().getServers().getAdmittingServers();
        return names.size() > BatchContext.MAX_SERVER_COUNT
                ? List.of()
                : names.stream()
                        .filter(name -> !name.equals(context.node().getServerName()))
                        .map(context.peers().getDirectory()::getPeer)
                        .toList();
    }

    private RoomMember openMember(RoomReplica replica, Peer peer) {
        PeerRooms rooms = getRooms(peer);
        peersByRoom
                .computeIfAbsent(replica.getRoom(), _ -> new LinkedHashSet<>(2))
                .add(rooms);
        return rooms.openMember(replica);
    }

    private PeerRooms getRooms(Peer peer) {
        return roomsByPeer.computeIfAbsent(peer, _ -> new PeerRooms(context, peer, this::processChanges));
    }

    private Set<PeerRooms> listPeers(Room room) {
        return peersByRoom.getOrDefault(room, Set.of());
    }

    private void removeRoom(Room room) {
        changedRooms.remove(room);
        listPeers(room).forEach(rooms -> rooms.removeRoom(room));
        peersByRoom.remove(room);
    }

    private void handleOwnReceipt(Room room, String subject) {
        RoomReplica replica = replicator.findReplica(room.getId());
        if (isStarted && replica != null) {
            replica.getMembers().stream()
                    .filter(member -> mayUseBatches(replica, member))
                    .forEach(member -> openMember(replica, member).recordOwnReceipt(subject));
        }
    }

    /** Returns the sections of {@code content}, each with its pack in place of a body's key. */
    private static List<RoomSection> openSections(RoomLane.Content content) {
        Iterator<byte[]> bodies = content.envelope().bodies().iterator();
        List<RoomSection> sections = new ArrayList<>();
        for (RoomSection section : RoomSection.decodeSections(content.payload())) {
            if (section.hasBody() && !bodies.hasNext()) {
                throw new MalformedDataException("the section of room " + section.roomId() + " has no body");
            }
            sections.add(
                    section.hasBody()
                            ? section.replacePack(Bodies.openBody(section.pack(), bodies.next()), false)
                            : section);
        }
        return sections;
    }

    private final class LaneHandler implements RoomLane.Handler {
        @Override
        public void startBatches(List<Peer> destinations) {
            isStarted = true;
            for (RoomReplica replica : replicator.getReplicas()) {
                handleChanged(replica.getRoom());
            }
            // A former member may still need its removal.
            MemberCursor.forEachStoredCursor(context.node().store(), (serverName, roomNumber) -> {
                var _ = openStoredMember(
                        roomNumber, context.peers().getDirectory().getPeer(serverName));
            });
            destinations.forEach(peer -> getRooms(peer).loadQueue(roomNumber -> openStoredMember(roomNumber, peer)));
        }

        private @Nullable RoomMember openStoredMember(int roomNumber, Peer peer) {
            Room room = context.node().rooms().findRoom(roomNumber);
            RoomReplica replica = room == null ? null : replicator.findReplica(room.getId());
            return replica == null ? null : openMember(replica, peer);
        }

        @Override
        public boolean acceptsContent(Peer origin) {
            return imports.hasBudget(origin);
        }

        @Override
        public CompletableFuture<Void> importContent(Peer origin, RoomLane.Content content) {
            List<RoomSection> sections = List.of();
            try {
                sections = openSections(content);
            } catch (MalformedDataException e) {
                LOG.debug("skipped a room batch from {}: {}", origin.getName(), e.getMessage());
            }
            imports.chargeBatch(origin, sections.size(), content.countBytes());
            List<CompletableFuture<Void>> completions = new ArrayList<>();
            for (RoomSection section : sections) {
                RoomReplica replica = replicator.findReplica(section.roomId());
                if (replica != null && replica.getRoom().getLength() > 0) {
                    completions.add(imports.addSection(origin, replica, section));
                } else if (!section.lacksRoom()) {
                    getRooms(origin).recordUnknownRoom(section.roomId());
                }
            }
            return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
        }

        @Override
        public void handlePathChanged(Peer peer) {
            replicator.handlePeerChanged(peer);
            handlePeerChanged(peer);
        }
    }

    private final class ImportListener implements SectionImports.Listener {
        @Override
        public void onEventsStored(Peer origin, RoomReplica replica) {
            importListener.accept(origin, replica.getRoom().getId());
        }

        @Override
        public void onSectionEnded(Peer origin, RoomReplica replica, RoomSection section) {
            openMember(replica, origin).handleSection(section);
        }
    }
}

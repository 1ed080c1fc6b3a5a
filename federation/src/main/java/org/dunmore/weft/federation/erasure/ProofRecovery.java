package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Answer;
import org.dunmore.weft.federation.wire.Message.ProofList;
import org.dunmore.weft.federation.wire.Message.ProofListRequest;

/**
 * After a known or suspected data loss, fetches the proofs that this server had signed in the rooms that it has left. It may not read the
 * redactions and erasure events that follow its removal, so nothing else would erase the restored texts again.
 */
final class ProofRecovery {
    private static final int MAX_ROWS_PER_PAGE = 4096;
    private static final int ROWS_PER_COST_UNIT = 4;
    private static final long REQUEST_COST = 200;

    /** A loss is also detected when this server's own events come back. */
    private static final long LOSS_CHECK_DELAY_MILLIS = 2000;

    /** The limit on the servers that are asked about one room, the top-level servers first. */
    private static final int MAX_SOURCES = 8;

    /** A source may send this many pages beyond one for each event that this server holds. */
    private static final int MAX_EXTRA_PAGES = 1024;

    private final NodeContext context;
    private final RecoveryGate recovery;
    private final Outbox outbox;
    private final TopLevelServers topLevelServers;
    private final ProofPublisher republisher;
    private final Alarm alarm;
    private final Set<Room> changedRooms = new HashSet<>();
    private final Map<Room, Search> searches = new HashMap<>();
    private boolean lossSuspected;

    ProofRecovery(
            NodeContext context,
            RecoveryGate recovery,
            Outbox outbox,
            TopLevelServers topLevelServers,
            ProofPublisher republisher) {
        this.context = context;
        this.recovery = recovery;
        this.outbox = outbox;
        this.topLevelServers = topLevelServers;
        this.republisher = republisher;
        alarm = new Alarm(context.scheduler(), this::updateSearches);
    }

    void startRecovery() {
        context.store().scanPrefix(Table.UNRECOVERED_PROOFS.createKey(), (key, _) -> {
            scheduleUpdate(requireNonNull(context.rooms().findRoom(Table.getKeyPart(key, 0))));
            return true;
        });
        // The owner of the node reports a copied data directory after the construction.
        alarm.wakeNow();
        context.rooms().addAppendListener(room -> {
            if (lossSuspected || searches.containsKey(room)) {
                scheduleUpdate(room);
            } else {
                alarm.wakeAfter(LOSS_CHECK_DELAY_MILLIS);
            }
        });
    }

    /** Sends the peer a page of the stored proofs of its own events, and returns the cost. */
    long handleRequest(Connection connection, ProofListRequest request) {
        ProofList page = readPage(request.roomId(), connection.getPeer().getName(), request.cursor());
        // The answer ends the peer's search, so the repetition of its notices must be durable first.
        context.scheduler().runAfterSync(() -> connection.sendMessage(page));
        Room room = context.rooms().findRoom(request.roomId());
        int endPosition = page.nextCursor() > 0 || room == null ? page.nextCursor() : room.getLength();
        return REQUEST_COST
                + Math.clamp((long) endPosition - request.cursor(), 0, MAX_ROWS_PER_PAGE) / ROWS_PER_COST_UNIT;
    }

    ProofList readPage(RoomId roomId, String originName, int cursor) {
        Room room = context.rooms().findRoom(roomId);
        int endPosition = room == null
                ? 0
                : streamBranches(room, originName)
                                .mapToInt(Branch::getHeadPosition)
                                .max()
                                .orElse(-1)
                        + 1;
        List<ProofEntry> proofs = new ArrayList<>();
        int position = cursor;
        while (room != null
                && position < endPosition
                && position - cursor < MAX_ROWS_PER_PAGE
                && proofs.size() < ErasureEvents.MAX_PROOFS) {
            StoredEvent event = room.getEvent(position++);
            ErasureProof proof = isEventOf(room, event, originName) ? event.getErasureProof() : null;
            if (proof != null) {
                proofs.add(new ProofEntry(event.getId(), proof));
            }
        }
        return new ProofList(
                roomId, cursor, !recovery.isRecovering(roomId), proofs, position < endPosition ? position : 0);
    }

    /** Returns false if {@code page} has an invalid proof. */
    boolean applyPage(ProofList page) {
        Room room = context.rooms().findRoom(page.roomId());
        return room == null
                || page.proofs().stream().allMatch(entry -> applyProof(room, entry.targetId(), entry.proof()));
    }

    /** Returns false if {@code proof} is invalid. */
    boolean applyProof(Room room, EventId targetId, ErasureProof proof) {
        int position = room.findPosition(targetId);
        StoredEvent target = position < 0 ? null : room.getEvent(position);
        if (target == null || target.getErasureProof() != null) {
            return true;
        }
        boolean valid = target.isErasable()
                && target.hasVerifiableRemnant()
                && proof.isValidFor(targetId, room.getOrigin(target).getCertificate(), context.trustRoot());
        if (valid) {
            room.eraseContent(position, proof);
            republisher.addEntry(room, position);
        }
        return valid;
    }

    private void detectLoss() {
        if (!lossSuspected && recovery.isLossSuspected()) {
            lossSuspected = true;
            context.rooms().getRooms().forEach(this::scheduleUpdate);
        }
    }

    private void scheduleUpdate(Room room) {
        changedRooms.add(room);
        alarm.wakeNow();
    }

    private void updateSearches() {
        detectLoss();
        changedRooms.stream().sorted(Comparator.comparingInt(Room::getNumber)).forEach(this::updateSearch);
        changedRooms.clear();
    }

    /** Returned events can change the members, so each new state has a new search. A member receives the erasure events. */
    private void updateSearch(Room room) {
        Search former = searches.get(room);
        if (former != null && former.frontier == room.getCurrentFrontier()) {
            return;
        }
        if (former != null) {
            former.finishSearch();
            searches.remove(room);
        }
        String ownName = context.getServerName();
        if (room.getServers().isJoined(ownName)
                || streamBranches(room, ownName).findAny().isEmpty()) {
            deleteMark(room);
        } else {
            searches.put(room, new Search(room));
        }
    }

    private void deleteMark(Room room) {
        byte[] key = Table.UNRECOVERED_PROOFS.createKey(room.getNumber());
        if (context.store().get(key) != null) {
            context.store().delete(key);
        }
    }

    private static Stream<Branch> streamBranches(Room room, String serverName) {
        return room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(serverName))
                .flatMap(origin -> origin.getBranches().stream());
    }

    private static boolean isEventOf(Room room, StoredEvent event, String serverName) {
        return room.getOrigin(event).getCertificate().name().equals(serverName);
    }

    /** Lasts until each top-level source has listed its proofs, since only those can have requested one. */
    private final class Search {
        final Room room;
        final int frontier;
        final Map<String, PageDelivery> deliveries = new HashMap<>();
        final Set<String> requiredSourceNames = new HashSet<>();

        Search(Room room) {
            this.room = room;
            frontier = room.getCurrentFrontier();
            List<String> sourceNames = room.getServers().getJoinedServers().stream()
                    .sorted(Comparator.comparing(name -> !topLevelServers.includesServer(room, name)))
                    .limit(MAX_SOURCES)
                    .toList();
            sourceNames.stream()
                    .filter(name -> topLevelServers.includesServer(room, name))
                    .forEach(requiredSourceNames::add);
            if (requiredSourceNames.isEmpty()) {
                // The requester has left since, and any member holds the proofs that it published.
                requiredSourceNames.addAll(sourceNames);
            }
            if (requiredSourceNames.isEmpty()) {
                deleteMark(room);
                return;
            }
            context.store().put(Table.UNRECOVERED_PROOFS.createKey(room.getNumber()), new byte[0]);
            sourceNames.forEach(name -> requestPage(name, 0, room.getLength() + MAX_EXTRA_PAGES));
        }

        void requestPage(String sourceName, int cursor, int remainingPageCount) {
            PageDelivery delivery = new PageDelivery(this, sourceName, cursor, remainingPageCount);
            deliveries.put(sourceName, delivery);
            outbox.addDelivery(delivery, Delivery.Priority.NORMAL);
        }

        void finishSource(String sourceName) {
            deliveries.remove(sourceName);
            if (requiredSourceNames.remove(sourceName) && requiredSourceNames.isEmpty()) {
                finishSearch();
                deleteMark(room);
            }
        }

        void finishSearch() {
            deliveries.values().forEach(outbox::cancelDelivery);
            deliveries.clear();
        }
    }

    private final class PageDelivery extends Delivery {
        private final Search search;
        private final String sourceName;
        private final int cursor;
        private final int remainingPageCount;

        PageDelivery(Search search, String sourceName, int cursor, int remainingPageCount) {
            super(Kind.PROOF_LIST_REQUEST, sourceName, search.room.getId().createEventId());
            this.search = search;
            this.sourceName = sourceName;
            this.cursor = cursor;
            this.remainingPageCount = remainingPageCount;
        }

        /** For a source of an earlier release, the delivery stays pending until its upgrade. */
        @Override
        protected void sendMessage(Connection connection) {
            if (!isUnsupported(connection, ProofListRequest.FEATURE)) {
                connection.sendMessage(new ProofListRequest(search.room.getId(), cursor));
            }
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            if (!(answer instanceof ProofList page) || page.cursor() != cursor || !page.settled()) {
                return false;
            }
            if (applyPage(page) && page.nextCursor() > cursor && remainingPageCount > 0) {
                search.requestPage(sourceName, page.nextCursor(), remainingPageCount - 1);
            } else {
                search.finishSource(sourceName);
            }
            return true;
        }
    }
}

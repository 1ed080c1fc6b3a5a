package org.dunmore.weft.federation.ban;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls a room's bans from the sources of a large gap, so that they act before that gap is stored
 * (docs/spec/protocol.md#advance-bans). Nothing is stored, and no verdict changes.
 */
public final class AdvanceBans implements PullTopic {
    private static final Logger LOG = LoggerFactory.getLogger(AdvanceBans.class);
    private static final int MAX_BAN_COUNT = 256;

    /** A ban takes as many bytes as ten events of a gap, so those that a requester may hold add at most 1% to the gap. */
    private static final int PENDING_EVENTS_PER_BAN = 1000;

    private static final int POLL_INTERVAL_MILLIS = 250;
    private static final int REQUEST_COST = 5000;

    private final NodeContext context;
    private final Directory directory;
    private final Replicator replicator;
    private final Pulls pulls;
    private final EventCodec codec = new EventCodec();
    private final Map<RoomId, Gap> gaps = new HashMap<>();

    /** The members that were answered since a room's last ban. They get one notice of its next. */
    private final Map<RoomId, Set<PullTarget>> subscribersByRoom = new HashMap<>();

    /** The advance bans of one room, and the servers with which they were exchanged. */
    private static final class Gap {
        final Map<String, SignedBan> bansByTarget = new LinkedHashMap<>();
        final Set<PullTarget> sources = new LinkedHashSet<>();
        final Set<PullTarget> requesters = new LinkedHashSet<>();

        /** The length of each source's log at its last answer. */
        final Map<PullTarget, Integer> cursorsBySource = new HashMap<>();
    }

    public AdvanceBans(NodeContext context, Directory directory, Replicator replicator, Pulls pulls) {
        this.context = context;
        this.directory = directory;
        this.replicator = replicator;
        this.pulls = pulls;
    }

    public void startPulling() {
        pulls.addTopic(PullSubject.BANS, this);
        context.rooms().addAppendListener(room -> findGap(room.getId()));
        context.rooms().addTypeListener(EventTypes.MEMBER, this::notifySubscribers);
        context.rooms().addDeletionListener(room -> subscribersByRoom.remove(room.getId()));
    }

    /** Returns the sender of a ban of {@code userId} that is on its way to {@code room}, or null. */
    public @Nullable String findBanSender(Room room, String userId) {
        Gap gap = gaps.get(room.getId());
        SignedBan ban = gap == null ? null : gap.bansByTarget.get(userId);
        return ban != null && ban.isApplicable(room) ? ban.event().body().sender() : null;
    }

    @Override
    public Collection<PullTarget> listTargets() {
        return List.of();
    }

    @Override
    public long estimateCost(PullStep step, int payloadBytes) {
        return step == PullStep.REQUEST ? REQUEST_COST : payloadBytes;
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        RoomReplica replica = replicator.findReplica(source.roomId());
        int maxCount = replica == null ? 0 : replica.getPendingEventCount() / PENDING_EVENTS_PER_BAN;
        Gap gap = gaps.get(source.roomId());
        return maxCount == 0 || gap == null
                ? null
                : new ByteWriter()
                        .writeVarint(Math.min(maxCount, MAX_BAN_COUNT))
                        .writeVarint(gap.cursorsBySource.getOrDefault(source, 0))
                        .toByteArray();
    }

    @Override
    public boolean handleNotice(PullTarget source, ByteReader notice) {
        Gap gap = gaps.get(source.roomId());
        return gap != null && gap.sources.contains(source);
    }

    @Override
    public byte[] answerRequest(PullTarget requester, ByteReader request) {
        int maxCount = request.readVarint(MAX_BAN_COUNT, "ban count");
        int cursor = request.readVarint(Integer.MAX_VALUE, "cursor");
        Room room = context.rooms().findRoom(requester.roomId());
        if (room == null || room.isWithheldFrom(requester.serverName())) {
            return encodeAnswer(0, List.of());
        }
        boolean isMember = room.getServers().isJoined(requester.serverName());
        if (isMember) {
            subscribersByRoom
                    .computeIfAbsent(room.getId(), _ -> new LinkedHashSet<>())
                    .add(requester);
        }
        return encodeAnswer(
                isMember ? room.getLength() : 0,
                streamBans(room, requester, cursor, maxCount)
                        .limit(MAX_BAN_COUNT)
                        .toList());
    }

    private byte[] encodeAnswer(int cursor, List<SignedBan> bans) {
        return new ByteWriter()
                .writeVarint(cursor)
                .writeList(bans, (ban, out) -> ban.write(out, codec))
                .toByteArray();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        Gap gap = gaps.get(source.roomId());
        Room room = context.rooms().findRoom(source.roomId());
        if (gap == null || room == null) {
            return false;
        }
        gap.cursorsBySource.put(source, answer.readVarint(Integer.MAX_VALUE, "cursor"));
        boolean hasNewBan = false;
        for (SignedBan ban : answer.readList(MAX_BAN_COUNT, "ban count", in -> SignedBan.read(in, codec))) {
            if (gap.bansByTarget.size() < MAX_BAN_COUNT
                    && findBanSender(room, ban.getTarget()) == null
                    && ban.isApplicable(room)
                    && isAuthentic(ban)) {
                gap.bansByTarget.put(ban.getTarget(), ban);
                hasNewBan = true;
                if (Identifiers.isUserOfServer(ban.getTarget(), context.getServerName())) {
                    LOG.info(
                            "applying the ban {} in {} ahead of the pending events",
                            ban.event().id(),
                            room.getId());
                }
            }
        }
        if (hasNewBan) {
            gap.requesters.forEach(requester -> pulls.notifyChange(PullSubject.BANS, requester));
        }
        return false;
    }

    private void notifySubscribers(Room room, StoredEvent memberEvent) {
        Set<PullTarget> subscribers = subscribersByRoom.get(room.getId());
        if (subscribers != null && PendingRestrictions.parseMembership(memberEvent.getBody()) == Membership.BAN) {
            subscribersByRoom.remove(room.getId());
            context.scheduler()
                    .runAfterSync(() -> subscribers.forEach(target -> pulls.notifyChange(PullSubject.BANS, target)));
        }
    }

    /** Returns the room's gap, which starts once enough events are pending. */
    private @Nullable Gap findGap(RoomId roomId) {
        RoomReplica replica = replicator.findReplica(roomId);
        if (replica != null && replica.getPendingEventCount() >= PENDING_EVENTS_PER_BAN && !gaps.containsKey(roomId)) {
            Gap gap = new Gap();
            gaps.put(roomId, gap);
            schedulePoll(replica, gap);
        }
        return gaps.get(roomId);
    }

    private void schedulePoll(RoomReplica replica, Gap gap) {
        context.scheduler()
                .scheduleAction(context.scheduler().getNow() + POLL_INTERVAL_MILLIS, () -> pollGap(replica, gap));
    }

    private void pollGap(RoomReplica replica, Gap gap) {
        RoomId roomId = replica.getRoom().getId();
        if (!replica.hasPendingEvents()) {
            gaps.remove(roomId);
            Stream.concat(gap.sources.stream(), gap.requesters.stream())
                    .forEach(target -> pulls.cancelDeliveries(PullSubject.BANS, target));
            return;
        }
        replica.getSourceStatuses().stream()
                .map(status -> new PullTarget(roomId, status.serverName()))
                .filter(gap.sources::add)
                .forEach(source -> pulls.requestPull(PullSubject.BANS, source));
        schedulePoll(replica, gap);
    }

    /**
     * Streams the advance bans, and then the state's from position {@code cursor} on, newest first. A server without a joined user
     * gets only those of its users.
     *
     * @param maxUncertainCount the limit on bans that {@code requester} may hold already
     */
    private Stream<SignedBan> streamBans(Room room, PullTarget requester, int cursor, int maxUncertainCount) {
        EventSet heldEvents = findHeldEvents(requester);
        boolean isMember = room.getServers().isJoined(requester.serverName());
        List<Integer> positions = new ArrayList<>();
        room.getCurrentState().selectEvents(StateCategory.REMOVAL).forEach(event -> {
            if (event.getMembership() == Membership.BAN
                    && event.getPosition() >= cursor
                    && (isMember || Identifiers.isUserOfServer(event.getStateKey(), requester.serverName()))
                    && (heldEvents == null || !heldEvents.contains(room.getEvent(event.getPosition())))) {
                positions.add(event.getPosition());
            }
        });
        positions.sort(Comparator.reverseOrder());
        Stream<SignedBan> storedBans = positions.stream()
                .limit(heldEvents == null ? maxUncertainCount : MAX_BAN_COUNT)
                .flatMap(position -> Stream.ofNullable(findSignedBan(room, room.getEvent(position))));
        Gap gap = isMember ? findGap(room.getId()) : null;
        if (gap == null) {
            return storedBans;
        }
        gap.requesters.add(requester);
        // The advance bans came from the side of a source.
        Stream<SignedBan> advanceBans = gap.bansByTarget.values().stream();
        return gap.sources.contains(requester)
                ? Stream.concat(storedBans, advanceBans.limit(maxUncertainCount))
                : Stream.concat(advanceBans, storedBans);
    }

    /** Returns null unless {@code requester} has subscribed to the room here. */
    private @Nullable EventSet findHeldEvents(PullTarget requester) {
        RoomReplica replica = replicator.findReplica(requester.roomId());
        return replica == null
                ? null
                : replica.getLinks().stream()
                        .filter(link -> link.getPeer().getName().equals(requester.serverName()))
                        .findAny()
                        .map(RoomLink::findHeldEvents)
                        .orElse(null);
    }

    private @Nullable SignedBan findSignedBan(Room room, StoredEvent stored) {
        Event event = room.rebuildEvent(stored);
        byte[] signature = room.findSignature(stored);
        return signature == null || !SignedBan.isEncodable(event, codec) ? null : new SignedBan(event, signature);
    }

    private boolean isAuthentic(SignedBan ban) {
        Event event = ban.event();
        ServerCertificate certificate =
                directory.findCertificate(Identifiers.getServerName(event.body().sender()));
        return certificate != null
                && directory.isCurrent(certificate)
                && certificate.key().equals(event.origin())
                && Ed25519.verifySignature(event.origin(), EventCodec.getSignedBytes(event.id()), ban.signature());
    }
}

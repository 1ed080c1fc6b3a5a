package org.dunmore.weft.federation.retention;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.ExpiredChains;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry;
import org.dunmore.weft.core.graph.SalvagedExpiry.ChainEnd;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.ExpiredEvents;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.erasure.ProofSigner;
import org.dunmore.weft.federation.erasure.StoredTimers;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.salvage.EventReissuer;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code m.room.retention} (docs/reference/retention.md): it hides the messages that arrived more than {@code max_lifetime}
 * of running time ago, and later erases this server's own.
 */
public final class RetentionEnforcer {
    /** How much longer an erasure waits for a member that is unreachable. */
    private static final long OUTAGE_TIMEOUT_MILLIS = Duration.ofDays(30).toMillis();

    /** Exceeds the usual time until a server notices that a member is unreachable. */
    private static final long DETECTION_MILLIS = 15_000;

    private static final long UNLIMITED_ROOM_INTERVAL_MILLIS =
            Duration.ofHours(1).toMillis();
    private static final int MARKS_PER_LIFETIME = 64;
    private static final long MIN_INTERVAL_MILLIS = 500;
    private static final long MAX_INTERVAL_MILLIS = 60_000;
    private static final long REPLICATION_INTERVAL_MILLIS = 5000;

    /** The rate at which all servers together erase a backlog. A proof takes 130 bytes on each link. */
    private static final double BACKLOG_ERASURES_PER_SECOND = 32;

    /** Exceeds the number of servers, so that each one's share can reach a whole erasure. */
    private static final double MAX_SAVED_CREDIT = 4096;

    private static final int MAX_ROWS_PER_SLICE = 2048;

    // The rows of Table.RETENTION for one room.
    private static final int POLICY_POSITION_ROW = SalvagedExpiry.POLICY_POSITION_ROW;
    private static final int EXPIRED_END_ROW = SalvagedExpiry.EXPIRED_END_ROW;
    private static final int ERASED_END_ROW = 2;
    private static final int POLICY_TIMER_ROW = 3;
    private static final int CONTACT_TIMER_ROW = 4;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Function<Room, RoomView> views;
    private final BackgroundJobs jobs;
    private final StoredTimers timers;
    private final ProofSigner signer;
    private final long quarantineMillis;
    private final ArrivalTimes arrivals;
    private final ReplicatedExpiries replicatedExpiries;
    private final RetentionErasures erasures;
    private final long startMillis;
    private final Map<Room, LimitedRoom> limitedRooms = new HashMap<>();

    public RetentionEnforcer(
            NodeContext context,
            RoomGateway gateway,
            Function<Room, RoomView> views,
            BackgroundJobs jobs,
            StoredTimers timers,
            ProofSigner signer,
            long quarantineMillis) {
        this.context = context;
        this.gateway = gateway;
        this.views = views;
        this.jobs = jobs;
        this.timers = timers;
        this.signer = signer;
        this.quarantineMillis = quarantineMillis;
        startMillis = context.scheduler().getNow();
        arrivals = new ArrivalTimes(context.store(), timers);
        replicatedExpiries = new ReplicatedExpiries(context);
        erasures = new RetentionErasures(context, views, jobs, signer);
    }

    /** Hides the messages that had expired before the start, before it returns. */
    public void startEnforcing() {
        context.rooms().addDeletionListener(room -> {
            replicatedExpiries.deleteIgnoredPolicies(room.getId());
            if (limitedRooms.remove(room) != null) {
                replicatedExpiries.deleteExpiry(room.getId());
                SalvagedExpiry.deleteExpiry(context.store(), room.getId());
            }
        });
        context.rooms().addTypeListener(RetentionPolicies.EVENT_TYPE, (room, _) -> {
            context.store().put(Table.RETENTION.createKey(room.getNumber()), new byte[0]);
            limitedRooms.computeIfAbsent(room, LimitedRoom::new).alarm.wakeNow();
        });
        Set<RoomId> salvagedRoomIds = SalvagedExpiry.listRoomIds(context.store());
        replicatedExpiries.addReturnListener((roomId, returned) -> {
            SalvagedExpiry stored = SalvagedExpiry.findExpiry(context.store(), roomId);
            SalvagedExpiry expiry = stored != null
                            && (stored.policyId().equals(returned.policyId())
                                    || !stored.lastExpiredId().equals(EventId.ZERO))
                    ? stored.addChainEnds(returned.chainEnds())
                    : returned;
            Room room = context.rooms().findRoom(roomId);
            if (room == null || room.getLength() == 0) {
                expiry.storeExpiry(context.store(), roomId);
                salvagedRoomIds.add(roomId);
            } else {
                limitedRooms.computeIfAbsent(room, LimitedRoom::new).extendExpiry(expiry);
            }
        });
        replicatedExpiries.addIgnoredPolicyListener(roomId -> {
            Room room = context.rooms().findRoom(roomId);
            LimitedRoom limited = room == null ? null : limitedRooms.get(room);
            if (limited != null) {
                limited.alarm.wakeNow();
            }
        });
        context.rooms().addAppendListener(room -> {
            LimitedRoom limited = salvagedRoomIds.remove(room.getId())
                    ? limitedRooms.computeIfAbsent(room, LimitedRoom::new)
                    : limitedRooms.get(room);
            if (limited != null) {
                limited.handleAppend();
            }
        });
        // A policy that an earlier release has stored, and ignored, has no such row.
        for (Room room : context.rooms().getRooms()) {
            if (salvagedRoomIds.remove(room.getId()) || RetentionPolicies.isEnforced(context.store(), room)) {
                limitedRooms.computeIfAbsent(room, LimitedRoom::new).alarm.wakeNow();
            } else {
                replicatedExpiries.storeIgnoredPolicies(room);
            }
        }
        erasures.startRepeating();
        new ArrivalRestorer(context, gateway, jobs, arrivals).startRestoring();
        scheduleMarks();
    }

    /** Returns 0 unless a policy is in force in {@code room}. */
    long getLifetimeMillis(Room room) {
        LimitedRoom limited = limitedRooms.get(room);
        return limited == null ? 0 : limited.readLifetimeMillis(limited.findPolicy());
    }

    /** Hides the events within {@code chainEnds}, which have expired on a member. {@code room} must have a policy in force. */
    void addExpiredChains(Room room, Map<ServerKey, ChainEnd> chainEnds) {
        LimitedRoom limited = requireNonNull(limitedRooms.get(room));
        limited.hideExpiredMessages();
        SalvagedExpiry expiry = limited.chains != null
                ? limited.chains.getExpiry()
                : new SalvagedExpiry(
                        requireNonNull(limited.findPolicy()).getId(), EventId.ZERO, List.of(), Map.of(), List.of());
        limited.extendExpiry(expiry.addChainEnds(chainEnds));
    }

    /** A later policy applies to the earlier messages too. */
    private void scheduleMarks() {
        context.scheduler().scheduleAction(context.scheduler().getNow() + UNLIMITED_ROOM_INTERVAL_MILLIS, () -> {
            Iterator<Room> rooms = context.rooms().getRooms().iterator();
            jobs.addJob(() -> {
                if (rooms.hasNext()) {
                    arrivals.markLength(rooms.next(), 0);
                }
                return rooms.hasNext();
            });
            scheduleMarks();
        });
    }

    /** A room that has, or has had, a policy. */
    private final class LimitedRoom implements BackgroundJobs.Job {
        final Alarm alarm = new Alarm(context.scheduler(), this::enforcePolicy);
        int frontier;

        private final Room room;

        /** The lifetimes of the policies that {@code chains} has named. An author's redaction erases the stored one at once. */
        private final Map<EventId, Long> lifetimeMillisByPolicyId = new HashMap<>();

        private @Nullable ExpiredChains chains;
        private long lifetimeMillis;
        private int erasableEndPosition;
        private @Nullable ExpiredEvents replicatedEvents;
        private int replicatedPolicyPosition;
        private long nextReplicationMillis = Scheduler.DISTANT_PAST;

        /** The erasures that may be made now: one for each new own message, and this server's share of a backlog. */
        private double erasureCredit;

        private int creditedSequence = Integer.MAX_VALUE;
        private long creditedMillis = context.scheduler().getNow();

        LimitedRoom(Room room) {
            this.room = room;
            SalvagedExpiry expiry = SalvagedExpiry.findExpiry(context.store(), room.getId());
            chains = expiry == null ? null : new ExpiredChains(room, expiry);
            updateView();
        }

        void handleAppend() {
            if (chains != null && context.rooms().isAppendingOwnEvent()) {
                StoredEvent event = room.getEvent(room.getLength() - 1);
                if (chains.containsEvent(event)) {
                    storeExpiry(chains.getExpiry().addFork(event.getId()));
                }
            }
            if (frontier != room.getCurrentFrontier()) {
                alarm.wakeAfter(MIN_INTERVAL_MILLIS);
            }
        }

        void hideExpiredMessages() {
            frontier = room.getCurrentFrontier();
            StateEvent policy = findPolicy();
            lifetimeMillis = readLifetimeMillis(policy);
            int oldPrefixLength = readRow(EXPIRED_END_ROW);
            // A crash sets the running time back, which must not show a message again.
            int prefixLength = oldPrefixLength;
            if (updateRow(
                    POLICY_POSITION_ROW,
                    lifetimeMillis == 0 ? 0 : requireNonNull(policy).getPosition())) {
                timers.stopTimer(createKey(POLICY_TIMER_ROW));
                prefixLength = 0;
            }
            if (lifetimeMillis > 0) {
                long markIntervalMillis = lifetimeMillis / MARKS_PER_LIFETIME;
                arrivals.markLength(room, markIntervalMillis);
                prefixLength = Math.max(prefixLength, arrivals.findEndPosition(room, lifetimeMillis));
                alarm.wakeAfter(Math.clamp(markIntervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
            }
            updateRow(EXPIRED_END_ROW, prefixLength);
            boolean endsChains = chains != null && !confirmExpiry(chains.getExpiry(), policy);
            if (endsChains) {
                SalvagedExpiry.deleteExpiry(context.store(), room.getId());
                chains = null;
            }
            updateView();
            if (endsChains || prefixLength < oldPrefixLength) {
                views.apply(room).reportExpiryEnd(Math.min(prefixLength, room.getLength() - 1));
            } else if (prefixLength > oldPrefixLength) {
                views.apply(room).reportExpiry();
            }
        }

        /** Returns whether {@code expiry} holds: until its policy has returned, and then while the lifetime is no longer than that one's. */
        private boolean confirmExpiry(SalvagedExpiry expiry, @Nullable StateEvent policy) {
            List<StateEvent> policies = room.getStateGraph().listEventsOfKey(RetentionPolicies.EVENT_TYPE, "");
            StateEvent original = policies.stream()
                    .filter(event -> isSameOrCopy(event, expiry.policyId()))
                    .findFirst()
                    .orElse(null);
            if (original == null
                    && (policy == null
                            || expiry.earlierPolicyIds().stream().anyMatch(id -> isSameOrCopy(policy, id)))) {
                return true;
            }
            long storedLifetimeMillis = original == null ? 0 : RetentionPolicies.parseLifetimeMillis(room, original);
            if (storedLifetimeMillis > 0) {
                lifetimeMillisByPolicyId.put(expiry.policyId(), storedLifetimeMillis);
            }
            Long originalLifetimeMillis = lifetimeMillisByPolicyId.get(expiry.policyId());
            if (lifetimeMillis == 0 || (originalLifetimeMillis != null && lifetimeMillis > originalLifetimeMillis)) {
                return false;
            }
            SalvagedExpiry confirmed = expiry;
            if (storedLifetimeMillis == 0) {
                // The original is destroyed or erased. If its lifetime is unknown, timestamps bound what stays hidden.
                long maxTimestamp = originalLifetimeMillis == null
                        ? context.scheduler().getWallMillis() - lifetimeMillis
                        : Long.MAX_VALUE;
                confirmed = expiry.replacePolicy(requireNonNull(policy).getId(), maxTimestamp);
            }
            confirmed = confirmed.addEarlierPolicies(
                    policies.stream().map(StateEvent::getId).toList());
            if (!confirmed.equals(expiry)) {
                storeExpiry(confirmed);
            }
            if (!confirmed.chainEnds().equals(expiry.chainEnds())) {
                views.apply(room).reportExpiryEnd(Math.min(readRow(EXPIRED_END_ROW), room.getLength() - 1));
            }
            return true;
        }

        /** Returns whether {@code policy} is the event {@code policyId}, or the copy as which a rebuild has sent that again. */
        private boolean isSameOrCopy(StateEvent policy, EventId policyId) {
            return policy.getId().equals(policyId)
                    || policy.getId().equals(EventReissuer.findCopyId(context.store(), room, policyId));
        }

        @Nullable
        StateEvent findPolicy() {
            return room.getCurrentState().get(RetentionPolicies.EVENT_TYPE, "");
        }

        long readLifetimeMillis(@Nullable StateEvent policy) {
            return policy == null || RetentionPolicies.isIgnored(context.store(), room, policy)
                    ? 0
                    : RetentionPolicies.readLifetimeMillis(views.apply(room), policy);
        }

        void extendExpiry(SalvagedExpiry expiry) {
            storeExpiry(expiry);
            views.apply(room).reportExpiry();
            alarm.wakeNow();
        }

        /** While an earlier row can return, a new one would replace it. */
        private void replicateExpiry() {
            ExpiredEvents events = views.apply(room).getExpiredEvents();
            int policyPosition = readRow(POLICY_POSITION_ROW);
            if (events.equals(replicatedEvents) && policyPosition == replicatedPolicyPosition) {
                return;
            }
            long nowMillis = context.scheduler().getNow();
            if (gateway.getServerLog().mayRowsReturn() || nowMillis < nextReplicationMillis) {
                alarm.wakeAfter(REPLICATION_INTERVAL_MILLIS);
                return;
            }
            nextReplicationMillis = nowMillis + REPLICATION_INTERVAL_MILLIS;
            replicatedEvents = events;
            replicatedPolicyPosition = policyPosition;
            jobs.addJob(() -> {
                StateEvent policy = room.isDeleted() ? null : findPolicy();
                if (policy != null && lifetimeMillis > 0) {
                    replicatedExpiries.storeExpiry(views.apply(room), policy, lifetimeMillis);
                } else if (chains == null) {
                    replicatedExpiries.deleteExpiry(room.getId());
                }
                return false;
            });
        }

        void storeExpiry(SalvagedExpiry expiry) {
            expiry.storeExpiry(context.store(), room.getId());
            chains = new ExpiredChains(room, expiry);
            updateView();
        }

        private void updateView() {
            views.apply(room).setExpiredEvents(new ExpiredEvents(readRow(EXPIRED_END_ROW), chains));
        }

        private void enforcePolicy() {
            erasableEndPosition = 0;
            if (room.isDeleted()) {
                return;
            }
            hideExpiredMessages();
            replicateExpiry();
            // A server that has left would not learn of the policy's end.
            if (lifetimeMillis == 0
                    || !room.getServers().isJoined(context.getServerName())
                    || gateway.getRecovery().isRecovering(room.getId())) {
                timers.stopTimer(createKey(POLICY_TIMER_ROW));
                timers.stopTimer(createKey(CONTACT_TIMER_ROW));
                return;
            }
            RoomGateway.RoomStatus status = gateway.getRoomStatus(room.getId());
            // Members that have all been in contact for a lifetime have had that long to read, and to cancel the
            // policy.
            boolean isInContact = !status.hasUnlinkedMember();
            if (!isInContact) {
                timers.stopTimer(createKey(CONTACT_TIMER_ROW));
            }
            long delayMillis = quarantineMillis
                    + (isInContact
                                    && timers.measureElapsedMillis(createKey(CONTACT_TIMER_ROW))
                                            >= lifetimeMillis + DETECTION_MILLIS
                            ? DETECTION_MILLIS
                            : OUTAGE_TIMEOUT_MILLIS);
            if (timers.measureElapsedMillis(createKey(POLICY_TIMER_ROW)) >= delayMillis
                    && context.scheduler().getNow() - startMillis >= DETECTION_MILLIS) {
                erasableEndPosition = arrivals.findEndPosition(room, lifetimeMillis + delayMillis);
            }
            addCredit(status.memberServers().size());
            if (erasableEndPosition > readRow(ERASED_END_ROW)) {
                jobs.addJob(this);
            }
        }

        private void addCredit(int serverCount) {
            Branch branch = context.rooms().findOwnBranch(room);
            int sequence = branch == null ? 0 : branch.getHeadSequence();
            long nowMillis = context.scheduler().getNow();
            erasureCredit = Math.min(erasureCredit, MAX_SAVED_CREDIT / serverCount)
                    + Math.max(0, sequence - creditedSequence)
                    + BACKLOG_ERASURES_PER_SECOND * (nowMillis - creditedMillis) / 1000 / serverCount;
            creditedSequence = sequence;
            creditedMillis = nowMillis;
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted() || frontier != room.getCurrentFrontier()) {
                return false;
            }
            int position = readRow(ERASED_END_ROW);
            int endPosition = Math.min(erasableEndPosition, position + MAX_ROWS_PER_SLICE);
            StoredEvent lastMessage = null;
            for (int count = 0;
                    position < endPosition && erasureCredit >= 1 && count < ErasureEvents.MAX_PROOFS;
                    position++) {
                StoredEvent event = room.getEvent(position);
                if (!event.isState() && signer.maySign(room, event) && event.getErasureProof() == null) {
                    signer.eraseOwnEvent(room, event);
                    lastMessage = event;
                    erasureCredit--;
                    count++;
                }
            }
            if (lastMessage != null) {
                erasures.recordErasure(room, lastMessage);
            }
            updateRow(ERASED_END_ROW, position);
            return position < erasableEndPosition && erasureCredit >= 1;
        }

        private int readRow(int row) {
            return SalvagedExpiry.readPosition(context.store(), room.getNumber(), row);
        }

        /** Returns whether the row had another value. */
        private boolean updateRow(int row, int value) {
            boolean isChanged = readRow(row) != value;
            if (isChanged) {
                context.store()
                        .put(createKey(row), new ByteWriter().writeInt(value).toByteArray());
            }
            return isChanged;
        }

        private byte[] createKey(int row) {
            return Table.RETENTION.createKey(room.getNumber(), row);
        }
    }
}

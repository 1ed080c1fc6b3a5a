package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code m.room.retention} (docs/reference/retention.md): it hides the messages that arrived more than {@code max_lifetime}
 * of running time ago, and later erases this server's own.
 */
final class RetentionEnforcer {
    /** How much longer an erasure waits for a member that is unreachable. */
    private static final long OUTAGE_TIMEOUT_MILLIS = Duration.ofDays(30).toMillis();

    /** Exceeds the usual time until a server notices that a member is unreachable. */
    private static final long DETECTION_MILLIS = 15_000;

    private static final long UNLIMITED_ROOM_INTERVAL_MILLIS =
            Duration.ofHours(1).toMillis();
    private static final int MARKS_PER_LIFETIME = 64;
    private static final long MIN_INTERVAL_MILLIS = 500;
    private static final long MAX_INTERVAL_MILLIS = 60_000;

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
    private final long startMillis;
    private final Map<Room, LimitedRoom> limitedRooms = new HashMap<>();

    RetentionEnforcer(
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
    }

    /** Hides the expired messages before it returns. */
    void startEnforcing() {
        context.rooms().addDeletionListener(limitedRooms::remove);
        context.rooms().addTypeListener(RetentionPolicies.EVENT_TYPE, (room, _) -> {
            context.store().put(Table.RETENTION.createKey(room.getNumber()), new byte[0]);
            limitedRooms.computeIfAbsent(room, LimitedRoom::new).alarm.wakeNow();
        });
        context.rooms().addAppendListener(room -> {
            LimitedRoom limited = limitedRooms.get(room);
            if (limited != null && limited.salvagedExpiry != null) {
                limited.alarm.wakeNow();
            } else if (limited != null && limited.frontier != room.getCurrentFrontier()) {
                limited.alarm.wakeAfter(MIN_INTERVAL_MILLIS);
            }
        });
        // A policy that an earlier release has stored, and ignored, has no such row.
        for (Room room : context.rooms().getRooms()) {
            if (RetentionPolicies.isEnforced(context.store(), room)) {
                limitedRooms.computeIfAbsent(room, LimitedRoom::new).hideExpiredMessages();
            }
        }
        new ArrivalRestorer(context, gateway, jobs, arrivals).startRestoring();
        scheduleMarks();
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
        private @Nullable SalvagedExpiry salvagedExpiry;
        private long lifetimeMillis;
        private int erasableEndPosition;

        /** The erasures that may be made now: one for each new own message, and this server's share of a backlog. */
        private double erasureCredit;

        private int creditedSequence = Integer.MAX_VALUE;
        private long creditedMillis = context.scheduler().getNow();

        LimitedRoom(Room room) {
            this.room = room;
            salvagedExpiry = SalvagedExpiry.findExpiry(context.store(), room.getId());
        }

        void hideExpiredMessages() {
            frontier = room.getCurrentFrontier();
            StateEvent policy = room.getCurrentState().get(RetentionPolicies.EVENT_TYPE, "");
            lifetimeMillis = policy == null ? 0 : RetentionPolicies.readLifetimeMillis(views.apply(room), policy);
            if (updateRow(
                    POLICY_POSITION_ROW,
                    lifetimeMillis == 0 ? 0 : requireNonNull(policy).getPosition())) {
                timers.stopTimer(createKey(POLICY_TIMER_ROW));
                updateRow(EXPIRED_END_ROW, 0);
            }
            applySalvagedExpiry();
            if (lifetimeMillis > 0) {
                long markIntervalMillis = lifetimeMillis / MARKS_PER_LIFETIME;
                arrivals.markLength(room, markIntervalMillis);
                // A crash sets the running time back, which must not show a message again.
                updateRow(
                        EXPIRED_END_ROW,
                        Math.max(readRow(EXPIRED_END_ROW), arrivals.findEndPosition(room, lifetimeMillis)));
                alarm.wakeAfter(Math.clamp(markIntervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
            }
            views.apply(room).setExpiredEndPosition(readRow(EXPIRED_END_ROW));
        }

        /** Waits until the room holds both events of {@link #salvagedExpiry}. Another policy cancels it. */
        private void applySalvagedExpiry() {
            if (salvagedExpiry == null) {
                return;
            }
            int policyPosition = room.findPosition(salvagedExpiry.policyId());
            int endPosition = room.findPosition(salvagedExpiry.lastExpiredId()) + 1;
            if (policyPosition > 0 && endPosition > 0) {
                if (policyPosition == readRow(POLICY_POSITION_ROW)) {
                    updateRow(EXPIRED_END_ROW, Math.max(readRow(EXPIRED_END_ROW), endPosition));
                }
                SalvagedExpiry.deleteExpiry(context.store(), room.getId());
                salvagedExpiry = null;
            }
        }

        private void enforcePolicy() {
            erasableEndPosition = 0;
            if (room.isDeleted()) {
                return;
            }
            hideExpiredMessages();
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
            boolean isInContact = status.unreachableSince().isEmpty();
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
            for (int count = 0;
                    position < endPosition && erasureCredit >= 1 && count < ErasureEvents.MAX_PROOFS;
                    position++) {
                StoredEvent event = room.getEvent(position);
                if (!event.isState() && signer.maySign(room, event) && event.getErasureProof() == null) {
                    signer.eraseOwnEvent(room, event);
                    erasureCredit--;
                    count++;
                }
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

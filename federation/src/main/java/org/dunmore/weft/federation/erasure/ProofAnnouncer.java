package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.MembershipChanges;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullSubject;

/**
 * Tells servers without a joined user that there are proofs to pull. It stores nothing: a lost notice delays a proof until
 * the next daily pull. Servers that have left are told by the {@link TopLevelServers} and by the writers of erasure events.
 */
final class ProofAnnouncer {
    /** Bounds the rate at which a room's servers are listed. */
    private static final long UPDATE_DELAY_MILLIS = 5000;

    private final NodeContext context;
    private final Pulls pulls;
    private final BackgroundJobs jobs;
    private final ProofIndex index;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final Alarm alarm;
    private final Map<RoomId, RoomAnnouncer> announcers = new HashMap<>();
    private final Set<RoomAnnouncer> changedAnnouncers = new LinkedHashSet<>();

    ProofAnnouncer(
            NodeContext context,
            Pulls pulls,
            BackgroundJobs jobs,
            ProofIndex index,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers) {
        this.context = context;
        this.pulls = pulls;
        this.jobs = jobs;
        this.index = index;
        this.views = views;
        this.topLevelServers = topLevelServers;
        alarm = new Alarm(context.scheduler(), this::updateRooms);
    }

    void startAnnouncing() {
        context.rooms().addDeletionListener(room -> {
            changedAnnouncers.remove(announcers.remove(room.getId()));
            topLevelServers.removeRoom(room);
        });
        index.startIndexing(jobs, (room, position) -> {
            RoomAnnouncer announcer = getAnnouncer(room.getId());
            announcer.isWriter |= ProofIndex.isWrittenBy(room, position, context.getServerName());
            scheduleUpdate(announcer);
        });
        context.rooms().addAppendListener(room -> {
            RoomAnnouncer announcer = announcers.get(room.getId());
            if (announcer != null && announcer.updatedFrontier != room.getCurrentFrontier()) {
                scheduleUpdate(announcer);
            }
        });
    }

    boolean isTopLevel(Room room, String serverName) {
        return topLevelServers.includesServer(room, serverName);
    }

    /** Returns the other origins of {@code room} that have no joined user. */
    List<String> listDepartedNames(Room room) {
        return room.getChains().getOrigins().stream()
                .map(origin -> origin.getCertificate().name())
                .filter(name -> !room.getServers().isJoined(name) && !name.equals(context.getServerName()))
                .toList();
    }

    /** Notifies {@code subscriber} of later proofs for events up to {@code lastHeadPosition}, until this server stops. */
    void addSubscriber(PullTarget subscriber, int lastHeadPosition) {
        getAnnouncer(subscriber.roomId()).getRecipient(subscriber.serverName()).lastHeadPosition = lastHeadPosition;
    }

    /** Returns what the membership changes of a server show it to hold. It may not learn the ID of any other event. */
    ProofIndex.Holdings inferHoldings(PullTarget target) {
        return getAnnouncer(target.roomId()).inferHoldings(target.serverName());
    }

    /** Returns a number that changes whenever {@link #inferHoldings} may. */
    int findLastChangePosition(PullTarget target) {
        List<StateEvent> changes = getAnnouncer(target.roomId())
                .membershipChanges
                .summarizeChanges(target.serverName())
                .lastEvents();
        return changes.isEmpty() ? -1 : changes.getFirst().getPosition();
    }

    private RoomAnnouncer getAnnouncer(RoomId roomId) {
        return announcers.computeIfAbsent(
                roomId, _ -> new RoomAnnouncer(requireNonNull(context.rooms().findRoom(roomId))));
    }

    private void scheduleUpdate(RoomAnnouncer announcer) {
        changedAnnouncers.add(announcer);
        alarm.wakeAfter(UPDATE_DELAY_MILLIS);
    }

    private void updateRooms() {
        changedAnnouncers.forEach(RoomAnnouncer::updateRecipients);
        changedAnnouncers.clear();
    }

    private final class RoomAnnouncer {
        final Room room;
        final MembershipChanges membershipChanges;
        final Map<String, Recipient> recipients = new LinkedHashMap<>();
        int updatedFrontier = -1;
        boolean isWriter;

        RoomAnnouncer(Room room) {
            this.room = room;
            membershipChanges = new MembershipChanges(room);
        }

        Recipient getRecipient(String serverName) {
            return recipients.computeIfAbsent(
                    serverName, _ -> new Recipient(room, new PullTarget(room.getId(), serverName)));
        }

        void updateRecipients() {
            updatedFrontier = room.getCurrentFrontier();
            RoomServers servers = room.getServers();
            recipients.keySet().removeIf(servers::isJoined);
            List<String> departedNames = listDepartedNames(room);
            if (!departedNames.isEmpty() && (isWriter || isTopLevel(room, context.getServerName()))) {
                departedNames.forEach(this::getRecipient);
            }
            recipients.values().forEach(jobs::addJob);
        }

        /** A server may read the past of its last change, and may hold any event that does not follow all its changes. */
        ProofIndex.Holdings inferHoldings(String serverName) {
            MembershipChanges.Summary changes = membershipChanges.summarizeChanges(serverName);
            int[] positions = changes.lastEvents().stream()
                    .mapToInt(StateEvent::getPosition)
                    .toArray();
            return new ProofIndex.Holdings(
                    event -> positions.length > 0
                            && IntStream.of(positions)
                                    .allMatch(position -> views.apply(room).isInPast(event, position)),
                    event -> IntStream.of(positions)
                                    .anyMatch(position -> position == event.getPosition()
                                            || !views.apply(room)
                                                    .isInPast(room.getEvent(position), event.getPosition()))
                            || changes.joinedUserIds().stream()
                                    .anyMatch(userId -> room.getState(event.getFrontierBefore())
                                                    .getMembership(userId)
                                            == Membership.JOIN));
        }
    }

    /** Searches new erasure events for a proof that one server may need. */
    private final class Recipient implements BackgroundJobs.Job {
        private final Room room;
        private final PullTarget target;
        private int lastHeadPosition = -1;
        private int changePosition;
        private int nextPosition;

        Recipient(Room room, PullTarget target) {
            this.room = room;
            this.target = target;
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted()) {
                return false;
            }
            int newChangePosition = findLastChangePosition(target);
            if (newChangePosition != changePosition) {
                changePosition = newChangePosition;
                nextPosition = 0;
            }
            ProofIndex.Holdings holdings = inferHoldings(target);
            ProofIndex.Page page = index.readPage(
                    room,
                    nextPosition,
                    target.serverName(),
                    new ProofIndex.Holdings(
                            holdings.holdsEvent(),
                            holdings.mayHoldEvent().or(event -> event.getPosition() <= lastHeadPosition)));
            if (page.proofs().isEmpty()) {
                nextPosition = page.nextPosition();
                return page.hasNextPage();
            }
            nextPosition = room.getLength();
            pulls.notifyChange(PullSubject.PROOFS, target);
            return false;
        }
    }
}

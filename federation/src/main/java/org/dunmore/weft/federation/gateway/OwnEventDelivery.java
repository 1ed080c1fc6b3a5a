package org.dunmore.weft.federation.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.Delivery.Priority;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Chooses the members to which the {@link Outbox} offers this server's last events in a room. That is needed after its
 * first user joins and after its last user leaves, when the members do not count it among themselves. A server that
 * has left also passes on the events that it stores later, because their senders took it for a member. Only completion
 * is stored, so a crash at any point leaves the offers due.
 */
public final class OwnEventDelivery {
    /** A hostile member may confirm events and withhold them, and the others would never look for this server. */
    private static final int REQUIRED_RECEIPT_COUNT = 3;

    /**
     * All required receipts of a leave may come from hostile members, which can connect first. So one more random member
     * is asked in each interval, and those offers stand for the duration. A restart chooses the members again.
     */
    private static final long AUDIT_INTERVAL_MILLIS = 10_000;

    private static final int MAX_AUDITED_MEMBERS = 16;
    private static final long AUDIT_DURATION_MILLIS = 86_400_000;

    /** Each time that this passes without enough receipts, one more member is asked. */
    private static final long ESCALATION_MILLIS = 3000;

    /** After a join's first receipt, the tree has this long to deliver it, so that further offers rarely cause a fetch. */
    private static final long JOIN_SPREAD_MILLIS = 10_000;

    // How often unreachable recipients are replaced, before and after the first escalation.
    private static final long INITIAL_SELECTION_INTERVAL_MILLIS = 100;
    private static final long SELECTION_INTERVAL_MILLIS = 1000;

    /** A recipient that lacks one offered event fetches all that it lacks. */
    private static final int MAX_OFFERED_TIPS = 16;

    /** The stored value for a delivered join. For a leave it is the digest of the delivered events' IDs, and then
     * the wall-clock time at which the audit ends, unless it has ended. */
    private static final byte[] JOIN_DELIVERED_VALUE = {1};

    private final NodeContext context;
    private final Outbox outbox;
    private final Directory directory;
    private final ReopeningDelivery reopenings;
    private final Map<RoomId, Task> tasks = new HashMap<>();

    public OwnEventDelivery(NodeContext context, Outbox outbox, Directory directory) {
        this.directory = directory;
        directory.addRevocationListener(() -> tasks.values().forEach(task -> task.alarm.wakeNow()));
        this.context = context;
        this.outbox = outbox;
        reopenings = new ReopeningDelivery(context, outbox);
        context.rooms()
                .addDeletionListener(
                        room -> Optional.ofNullable(tasks.get(room.getId())).ifPresent(Task::cancelTask));
    }

    /** Starts offering, unless the members are known to hold this server's join, or its last events if it has left. */
    public void startDelivery(RoomReplica replica) {
        reopenings.startOffers(replica);
        startTask(replica);
    }

    private void startTask(RoomReplica replica) {
        Task replaced = tasks.get(replica.getRoom().getId());
        if (replaced != null) {
            replaced.cancelTask();
        }
        Task task = new Task(replica);
        byte[] storedValue = context.store().get(task.getKey());
        if (!task.eventIds.isEmpty() && !Arrays.equals(storedValue, task.computeDeliveredValue())) {
            if (storedValue != null && !task.resumeAudit(storedValue)) {
                context.store().delete(task.getKey());
            }
            tasks.put(task.roomId, task);
            // Other servers' events may be part of the fetch for a join, after which the task is replaced.
            task.alarm.wakeAfter(task.eventIds.equals(task.ownHeadIds) ? 0 : INITIAL_SELECTION_INTERVAL_MILLIS);
        }
    }

    public void handleConnected(Connection connection) {
        reopenings.handleConnected(connection);
    }

    /** The members may have changed. Outside a room, a server can also decline an invite or get its own events back. */
    public void handleAppended(RoomReplica replica) {
        Task task = tasks.get(replica.getRoom().getId());
        if (task != null && (replica.isJoined() || task.ownHeadIds.equals(findOwnHeadIds(replica.getRoom())))) {
            task.alarm.wakeAfter(SELECTION_INTERVAL_MILLIS);
        } else if (!replica.isJoined()) {
            startTask(replica);
        }
    }

    /** Returns whether this server has left the room of {@code replica}, and enough members have confirmed its heads and tips. */
    public boolean hasDeliveredLastEvents(RoomReplica replica) {
        Task task = new Task(replica);
        byte[] digest = task.computeDeliveredValue();
        byte[] storedValue = context.store().get(task.getKey());
        return !task.joined && storedValue != null && Arrays.equals(Arrays.copyOf(storedValue, digest.length), digest);
    }

    private boolean isRevoked(Peer member) {
        ServerKey key = member.findCurrentKey();
        return key != null && directory.isRevoked(key);
    }

    private List<EventId> findOwnHeadIds(Room room) {
        return findHeadIds(room, context.getServerName());
    }

    /** Returns the ends of the chains of {@code serverName}, under any of its keys, that may not be in the past of one another. */
    public static List<EventId> findHeadIds(Room room, String serverName) {
        return room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(serverName))
                .flatMap(origin -> origin.getBranches().stream()
                        .filter(branch -> branch.isTip() || branch.equals(origin.getLatestBranch())))
                .map(Branch::getHeadId)
                .toList();
    }

    /** Returns this server's heads and, if it has written in the room and is not joined, the newest other tips. */
    private List<EventId> findOfferedIds(RoomReplica replica) {
        List<EventId> ownHeadIds = findOwnHeadIds(replica.getRoom());
        if (ownHeadIds.isEmpty() || replica.isJoined()) {
            return ownHeadIds;
        }
        Stream<EventId> tipIds = replica.getRoom().getChains().getTips().stream()
                .sorted(Comparator.comparingInt(Branch::getHeadPosition).reversed())
                .limit(MAX_OFFERED_TIPS)
                .map(Branch::getHeadId);
        return Stream.concat(ownHeadIds.stream(), tipIds).distinct().toList();
    }

    private final class Task {
        final RoomReplica replica;
        final RoomId roomId;
        final List<EventId> ownHeadIds;
        final List<EventId> eventIds;
        final boolean joined;
        final Alarm alarm = new Alarm(context.scheduler(), this::advanceTask);
        final Set<Peer> holders = new HashSet<>();

        /** The offers that each recipient has not confirmed. */
        final Map<Peer, List<Delivery>> offersByRecipient = new LinkedHashMap<>();

        long startMillis = context.scheduler().getNow();
        boolean hasStartedReopenings;
        boolean isCompletionStored;
        long nextAuditMillis = Scheduler.DISTANT_PAST;
        long auditEndMillis;
        int auditedCount;

        Task(RoomReplica replica) {
            this.replica = replica;
            roomId = replica.getRoom().getId();
            ownHeadIds = findOwnHeadIds(replica.getRoom());
            eventIds = findOfferedIds(replica);
            joined = replica.isJoined();
        }

        byte[] getKey() {
            return Table.HANDED_OVER_ROOMS.createKey(replica.getRoom().getNumber());
        }

        byte[] computeDeliveredValue() {
            return joined
                    ? JOIN_DELIVERED_VALUE
                    : Sha256.hash(
                            new ByteWriter().writeList(eventIds, EventId::write).toByteArray());
        }

        /** Returns false unless {@code storedValue} records an unfinished audit of this task's events. */
        boolean resumeAudit(byte[] storedValue) {
            byte[] digest = computeDeliveredValue();
            if (storedValue.length != digest.length + Long.BYTES
                    || !Arrays.equals(storedValue, 0, digest.length, digest, 0, digest.length)) {
                return false;
            }
            long endWallMillis = new ByteReader(storedValue, digest.length, storedValue.length).readLong();
            isCompletionStored = true;
            auditEndMillis = context.scheduler().getNow()
                    + Math.min(endWallMillis - context.scheduler().getWallMillis(), AUDIT_DURATION_MILLIS);
            return true;
        }

        void cancelTask() {
            tasks.remove(roomId);
            retainRecipients(Set.of());
        }

        private void retainRecipients(Set<Peer> retained) {
            for (Peer recipient : List.copyOf(offersByRecipient.keySet())) {
                if (!retained.contains(recipient)) {
                    requireNonNull(offersByRecipient.remove(recipient)).forEach(outbox::cancelDelivery);
                }
            }
        }

        private void advanceTask() {
            if (!equals(tasks.get(roomId))) {
                return;
            }
            if (!joined && !eventIds.equals(findOfferedIds(replica))) {
                startDelivery(replica);
                return;
            }
            if (!joined && !hasStartedReopenings) {
                // A join that ends before the next refresh of the rights causes no call of startDelivery.
                hasStartedReopenings = true;
                reopenings.startOffers(replica);
            }
            Set<Peer> candidates = new LinkedHashSet<>(replica.listAdmittingPeers());
            candidates.removeIf(member -> holders.contains(member) || isRevoked(member));
            retainRecipients(candidates);
            long elapsedMillis = context.scheduler().getNow() - startMillis;
            if (isCompletionStored
                    || holders.size() >= REQUIRED_RECEIPT_COUNT
                    || (candidates.isEmpty() && !holders.isEmpty())) {
                if (!isCompletionStored) {
                    isCompletionStored = true;
                    auditEndMillis = context.scheduler().getNow() + AUDIT_DURATION_MILLIS;
                    context.store()
                            .put(
                                    getKey(),
                                    new ByteWriter()
                                            .writeBytes(computeDeliveredValue())
                                            .writeLong(context.scheduler().getWallMillis() + AUDIT_DURATION_MILLIS)
                                            .toByteArray());
                }
                auditMembers(candidates);
            } else if (elapsedMillis < 0) {
                alarm.wakeAt(startMillis);
            } else if (offersByRecipient.size() < candidates.size()) {
                selectRecipients(candidates, elapsedMillis);
                alarm.wakeAfter(
                        elapsedMillis < ESCALATION_MILLIS
                                ? INITIAL_SELECTION_INTERVAL_MILLIS
                                : SELECTION_INTERVAL_MILLIS);
            }
        }

        private void auditMembers(Set<Peer> candidates) {
            long now = context.scheduler().getNow();
            List<Peer> unused = candidates.stream()
                    .filter(member -> auditedCount < MAX_AUDITED_MEMBERS && !offersByRecipient.containsKey(member))
                    .toList();
            if (joined || now >= auditEndMillis || (unused.isEmpty() && offersByRecipient.isEmpty())) {
                context.store().put(getKey(), computeDeliveredValue());
                cancelTask();
                return;
            }
            if (!unused.isEmpty() && now >= nextAuditMillis) {
                nextAuditMillis = now + AUDIT_INTERVAL_MILLIS;
                auditedCount++;
                addRecipient(unused.get(context.scheduler().drawRandom(unused.size())));
            }
            alarm.wakeAt(unused.isEmpty() ? auditEndMillis : nextAuditMillis);
        }

        /** Prefers connected members, then near ones. It dials one at a time, and probes those that did not answer. */
        private void selectRecipients(Set<Peer> candidates, long elapsedMillis) {
            long missingCount = (joined && holders.isEmpty() ? 1 : REQUIRED_RECEIPT_COUNT - holders.size())
                    + elapsedMillis / ESCALATION_MILLIS
                    - offersByRecipient.keySet().stream()
                            .filter(Peer::isConnected)
                            .count();
            List<Peer> unused = candidates.stream()
                    .filter(member -> !offersByRecipient.containsKey(member))
                    .sorted(Comparator.comparing(Peer::isShared))
                    .toList();
            List<Peer> connected = unused.stream()
                    .filter(Peer::isConnected)
                    .limit(Math.max(0, missingCount))
                    .toList();
            connected.forEach(this::addRecipient);
            if (connected.size() < missingCount) {
                Predicate<Peer> isDialable = member -> !member.isConnected() && !member.isUnreachable();
                if (offersByRecipient.keySet().stream().noneMatch(isDialable)) {
                    unused.stream().filter(isDialable).findFirst().ifPresent(this::addRecipient);
                }
                unused.stream().filter(Peer::isUnreachable).forEach(this::addRecipient);
            }
        }

        private void addRecipient(Peer member) {
            List<Delivery> offers = new ArrayList<>();
            for (EventId eventId : eventIds) {
                offers.add(new OfferDelivery(roomId, eventId, member.getName(), offer -> {
                    offers.remove(offer);
                    if (offers.isEmpty()) {
                        addHolder(member);
                    }
                }));
                outbox.addDelivery(offers.getLast(), getPriority());
            }
            offersByRecipient.put(member, offers);
        }

        private void addHolder(Peer member) {
            offersByRecipient.remove(member);
            if (joined && holders.isEmpty()) {
                startMillis = context.scheduler().getNow() + JOIN_SPREAD_MILLIS;
                retainRecipients(Set.of());
            }
            holders.add(member);
            offersByRecipient.values().stream()
                    .flatMap(List::stream)
                    .forEach(offer -> outbox.setPriority(offer, getPriority()));
            alarm.wakeNow();
        }

        private Priority getPriority() {
            if (holders.isEmpty() && !isCompletionStored) {
                return Priority.URGENT;
            }
            return joined ? Priority.BACKGROUND : Priority.NORMAL;
        }
    }
}

package org.dunmore.weft.federation.erasure;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Stored queues of events for each of which this server may have to publish a proof. Each origin in a room has its own, so
 * that a flood of redactions delays no other origin's.
 */
final class ProofPublisher {
    private static final long POLL_MILLIS = 1000;

    /** The pause between two passes over a whole queue, for each of its entries. Entries can stay for days. */
    private static final long PASS_PAUSE_MILLIS_PER_ENTRY = 2;

    /**
     * Asks for the stored proof of {@code target}, or for this server's signature if it has none.
     *
     * @param delayMillis the running time for which each evaluation must have asked for that
     * @param action if not null, it runs instead, and the entry stays queued
     */
    record Request(
            StoredEvent target, long delayMillis, @Nullable Runnable action) {
        /** Asks for nothing in the room's current state, and resets the entry's timer. */
        static Request createSuspended(StoredEvent target) {
            return new Request(target, Scheduler.NEVER, null);
        }
    }

    /** Decides what an entry of the queue needs. */
    interface Policy {
        /** Returns null if {@code entry} will never need a proof. */
        @Nullable
        Request evaluateEntry(Room room, StoredEvent entry);

        default void onEntryRemoved(Room room, int position) {}
    }

    /** Decides whether the entries of a room whose delay has ended must wait longer. */
    interface Gate {
        boolean isOpen(Room room, long delayEndMillis);
    }

    private final NodeContext context;
    private final RoomGateway gateway;
    private final BackgroundJobs jobs;
    private final Table table;
    private final StoredTimers timers;
    private final Gate gate;
    private final Policy policy;
    private final Alarm pollAlarm;
    private final Map<Origin, OriginQueue> queues = new LinkedHashMap<>();

    ProofPublisher(
            NodeContext context,
            RoomGateway gateway,
            BackgroundJobs jobs,
            Table table,
            StoredTimers timers,
            Gate gate,
            Policy policy) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.table = table;
        this.timers = timers;
        this.gate = gate;
        this.policy = policy;
        pollAlarm = new Alarm(context.scheduler(), this::pollQueues);
        context.rooms()
                .addDeletionListener(room -> room.getChains().getOrigins().forEach(queues::remove));
        context.store().scanPrefix(table.createKey(), (key, _) -> {
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            if (room != null) {
                wakeQueue(room, Table.getKeyPart(key, 1), 0);
            }
            return true;
        });
    }

    void addEntry(Room room, int position) {
        context.store().put(createKey(room, position), new byte[0]);
        wakeQueue(room, room.getEvent(position).getOriginIndex(), position);
    }

    void removeEntry(Room room, int position) {
        context.store().delete(createKey(room, position));
        policy.onEntryRemoved(room, position);
    }

    /** Returns the running time for which the entry at {@code position} has not been suspended, or 0 if there is none. */
    long measureWaitMillis(Room room, int position) {
        return isQueued(room, position) ? timers.measureElapsedMillis(createKey(room, position)) : 0;
    }

    Stream<StoredEvent> streamEntries(Room room) {
        return context.store().listKeys(table.createKey(room.getNumber())).stream()
                .map(key -> room.getEvent(Table.getKeyPart(key, 2)));
    }

    /** Returns the positions of up to {@code maxCount} entries, by origin and position, from the stored event at {@code startPosition} on. */
    List<Integer> listEntries(Room room, int startPosition, int maxCount) {
        return context
                .store()
                .listKeys(
                        startPosition == 0 ? table.createKey(room.getNumber()) : createKey(room, startPosition),
                        table.createKey(room.getNumber() + 1),
                        maxCount)
                .stream()
                .map(key -> Table.getKeyPart(key, 2))
                .toList();
    }

    void reevaluateEntries() {
        queues.values().forEach(queue -> queue.startPassFrom(0));
    }

    boolean isQueued(Room room, int position) {
        return context.store().get(createKey(room, position)) != null;
    }

    /** Returns whether a proof whose delay has ended is not yet published, or waits for permission to send. */
    boolean hasDueEntries() {
        long now = context.scheduler().getNow();
        return queues.values().stream().anyMatch(queue -> queue.delayEndMillis <= now || queue.sendPermit != null);
    }

    private byte[] createKey(Room room, int position) {
        return table.createKey(room.getNumber(), room.getEvent(position).getOriginIndex(), position);
    }

    private void wakeQueue(Room room, int originIndex, int position) {
        queues.computeIfAbsent(room.getChains().getOrigins().get(originIndex), _ -> new OriginQueue(room, originIndex))
                .startPassFrom(position);
        pollAlarm.wakeAfter(POLL_MILLIS);
    }

    private void pollQueues() {
        for (OriginQueue queue : queues.values()) {
            queue.startPassIfDue();
            pollAlarm.wakeAfter(POLL_MILLIS);
        }
    }

    /** The entries of one origin in one room. A pass evaluates each; those that must wait stay for a later pass. */
    private final class OriginQueue implements BackgroundJobs.Job {
        private static final int NO_PASS = Integer.MAX_VALUE;

        private final Room room;
        private final int originIndex;
        private int nextPosition = NO_PASS;
        private int evaluatedFrontier;
        private @Nullable CompletableFuture<Void> sendPermit;

        /** The earliest end of the delay of an entry that waits, on the monotonic clock. */
        private long delayEndMillis = Scheduler.NEVER;

        private long nextPassMillis = Scheduler.DISTANT_PAST;

        OriginQueue(Room room, int originIndex) {
            this.originIndex = originIndex;
            this.room = room;
            evaluatedFrontier = room.getCurrentFrontier();
        }

        void startPassFrom(int position) {
            nextPosition = Math.min(nextPosition, position);
            jobs.addJob(this);
        }

        void startPassIfDue() {
            if (nextPosition != NO_PASS
                    || context.scheduler().getNow() < nextPassMillis
                    || (evaluatedFrontier == room.getCurrentFrontier() && !hasDelayEnded(delayEndMillis))) {
                return;
            }
            delayEndMillis = Scheduler.NEVER;
            evaluatedFrontier = room.getCurrentFrontier();
            startPassFrom(0);
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted() || !acquireSendPermit()) {
                return false;
            }
            List<byte[]> keys = listKeys(nextPosition, ErasureEvents.MAX_PROOFS);
            Map<EventId, ErasureProof> proofs = new LinkedHashMap<>();
            for (byte[] key : keys) {
                int position = Table.getKeyPart(key, 2);
                nextPosition = position + 1;
                Request request = policy.evaluateEntry(room, room.getEvent(position));
                if (request == null) {
                    removeEntry(room, position);
                } else if (request.delayMillis == Scheduler.NEVER) {
                    timers.stopTimer(key);
                } else if (request.delayMillis == 0 || awaitDelay(key, request.delayMillis)) {
                    if (request.action != null) {
                        request.action.run();
                    } else if (context.rooms().canMerge(room)) {
                        proofs.put(request.target.getId(), obtainProof(request.target));
                        removeEntry(room, position);
                    }
                }
            }
            nextPassMillis =
                    Math.max(nextPassMillis, context.scheduler().getNow()) + keys.size() * PASS_PAUSE_MILLIS_PER_ENTRY;
            if (!proofs.isEmpty()) {
                context.rooms().authorErasure(room, proofs);
            }
            if (keys.size() == ErasureEvents.MAX_PROOFS) {
                return true;
            }
            nextPosition = NO_PASS;
            if (listKeys(0, 1).isEmpty()) {
                queues.remove(room.getChains().getOrigins().get(originIndex), this);
            }
            return false;
        }

        /** If this returns false, the job is added again when the room may be written to. */
        private boolean acquireSendPermit() {
            if (sendPermit == null) {
                sendPermit = gateway.prepareSend(room.getId());
                if (!sendPermit.isDone()) {
                    var _ = sendPermit.whenComplete((_, _) -> jobs.addJob(this));
                }
            }
            if (sendPermit.isDone()) {
                sendPermit = null;
            }
            return sendPermit == null;
        }

        /** Returns whether the entry {@code key} has waited for {@code delayMillis}, and otherwise schedules a pass for then. */
        private boolean awaitDelay(byte[] key, long delayMillis) {
            long endMillis = delayMillis
                    - timers.measureElapsedMillis(key)
                    + context.scheduler().getNow();
            boolean hasEnded = hasDelayEnded(endMillis);
            if (!hasEnded) {
                delayEndMillis = Math.min(delayEndMillis, endMillis);
            }
            return hasEnded;
        }

        private boolean hasDelayEnded(long endMillis) {
            return context.scheduler().getNow() >= endMillis && gate.isOpen(room, endMillis);
        }

        private ErasureProof obtainProof(StoredEvent target) {
            ErasureProof stored = target.getErasureProof();
            return stored != null
                    ? stored
                    : ErasureProof.signErasure(
                            context.identity(),
                            room.getOrigin(target).getCertificate().key(),
                            target.getId());
        }

        private List<byte[]> listKeys(int startPosition, int maxCount) {
            return context.store()
                    .listKeys(
                            table.createKey(room.getNumber(), originIndex, startPosition),
                            table.createKey(room.getNumber(), originIndex + 1),
                            maxCount);
        }
    }
}

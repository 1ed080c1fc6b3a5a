package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

    /** The stored value of an entry whose last evaluation gave {@link Timing#AFTER_STATE_CHANGE}. Others have none. */
    private static final byte[] SUSPENDED_VALUE = {1};

    /** When a proof may be published. */
    enum Timing {
        NOW,
        /** After the publisher's delay, once its {@link Gate} is open, if the policy still asks for it then. */
        AFTER_DELAY,
        /** Not before {@link #reevaluateEntries(Room)}, and then as {@link #AFTER_DELAY}. */
        AFTER_EVIDENCE,
        /** Not in the room's current state. */
        AFTER_STATE_CHANGE
    }

    /**
     * Asks for the stored proof of {@code target}, or for this server's signature if it has none.
     *
     * @param action if not null, it runs instead, and the entry stays queued
     */
    record Request(
            StoredEvent target, Timing timing, @Nullable Runnable action) {}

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
    private final long delayMillis;
    private final Gate gate;
    private final Policy policy;
    private final Alarm pollAlarm;
    private final Map<Origin, OriginQueue> queues = new LinkedHashMap<>();

    ProofPublisher(
            NodeContext context,
            RoomGateway gateway,
            BackgroundJobs jobs,
            Table table,
            long delayMillis,
            Gate gate,
            Policy policy) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.table = table;
        this.delayMillis = delayMillis;
        this.gate = gate;
        this.policy = policy;
        pollAlarm = new Alarm(context.scheduler(), this::pollQueues);
        context.store().scanPrefix(table.createKey(), (key, _) -> {
            wakeQueue(requireNonNull(context.rooms().findRoom(Table.getKeyPart(key, 0))), Table.getKeyPart(key, 1), 0);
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

    /** Makes the entry at {@code position} wait for a whole delay again. */
    void restartDelay(Room room, int position) {
        OriginQueue queue = queues.get(room.getOrigin(room.getEvent(position)));
        if (queue != null) {
            queue.restartDelay(position);
        }
    }

    void reevaluateEntries() {
        queues.values().forEach(queue -> queue.startPassFrom(0));
    }

    void reevaluateEntries(Room room) {
        queues.values().stream().filter(queue -> queue.room.equals(room)).forEach(queue -> queue.startPassFrom(0));
    }

    boolean isQueued(Room room, int position) {
        return context.store().get(createKey(room, position)) != null;
    }

    /** Returns whether a proof waits for its delay or for permission to send. */
    boolean isWaiting() {
        return queues.values().stream()
                .anyMatch(queue -> queue.delayEndMillis != Scheduler.NEVER || queue.sendPermit != null);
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

        /** The entries below this position have waited for the delay. */
        private int dueLength;

        /** The entries below this position will have waited at {@link #delayEndMillis}. */
        private int delayedLength;

        /** The first entry of this pass that had waited for the delay, but lacked evidence. */
        private int postponedPosition = NO_PASS;

        private long delayEndMillis = Scheduler.NEVER;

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
            if (nextPosition != NO_PASS) {
                return;
            }
            if (hasDelayEnded()) {
                dueLength = delayedLength;
                delayEndMillis = Scheduler.NEVER;
            } else if (evaluatedFrontier == room.getCurrentFrontier()) {
                return;
            }
            evaluatedFrontier = room.getCurrentFrontier();
            startPassFrom(0);
        }

        @Override
        public boolean runSlice() {
            if (!acquireSendPermit()) {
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
                } else if (request.timing == Timing.AFTER_STATE_CHANGE) {
                    setSuspended(key, true);
                } else if (setSuspended(key, false) && request.timing != Timing.NOW) {
                    restartDelay(position);
                } else if (request.timing != Timing.NOW && position >= dueLength) {
                    startDelay();
                } else if (request.timing == Timing.AFTER_EVIDENCE) {
                    postponedPosition = Math.min(postponedPosition, position);
                } else if (request.action != null) {
                    request.action.run();
                } else if (context.rooms().canMerge(room)) {
                    proofs.put(request.target.getId(), obtainProof(request.target));
                    removeEntry(room, position);
                }
            }
            if (!proofs.isEmpty()) {
                context.rooms().authorErasure(room, proofs);
            }
            if (keys.size() == ErasureEvents.MAX_PROOFS) {
                return true;
            }
            nextPosition = NO_PASS;
            dueLength = Math.min(dueLength, postponedPosition);
            postponedPosition = NO_PASS;
            if (listKeys(0, 1).isEmpty()) {
                queues.remove(room.getChains().getOrigins().get(originIndex), this);
            } else if (hasDelayEnded()) {
                startPassIfDue();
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

        /** Returns whether that changed the entry {@code key}. */
        private boolean setSuspended(byte[] key, boolean suspended) {
            boolean changed = Arrays.equals(context.store().get(key), SUSPENDED_VALUE) != suspended;
            if (changed) {
                context.store().put(key, suspended ? SUSPENDED_VALUE : new byte[0]);
            }
            return changed;
        }

        void restartDelay(int position) {
            dueLength = Math.min(dueLength, position);
            delayEndMillis = Scheduler.NEVER;
            startDelay();
        }

        private void startDelay() {
            if (delayEndMillis == Scheduler.NEVER) {
                delayEndMillis = context.scheduler().getNow() + delayMillis;
                delayedLength = room.getLength();
            }
        }

        private boolean hasDelayEnded() {
            return context.scheduler().getNow() >= delayEndMillis && gate.isOpen(room, delayEndMillis);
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

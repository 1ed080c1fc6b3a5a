package org.dunmore.weft.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Schedules messages and state changes. Every host draws the same schedule from the seed and sends only for its own
 * servers' users, so rates and counts are exact without coordination.
 */
public final class TrafficGenerator {
    /** A fill has a count to reach, not a latency to measure, so it waits for slow servers. */
    private static final int MAX_PENDING_FILL_SENDS = 2048;

    /** Bounds memory if servers stop answering. Latency still counts from the scheduled time. */
    private static final int MAX_PENDING_LOAD_SENDS = 150_000;

    /** A room's creator makes this share of its state changes, and so reverses bans and demotions of all moderators. */
    private static final double CREATOR_SHARE = 0.15;

    private final Accounts accounts;
    private final Traffic traffic;
    private final TextGenerator text;
    private final EventSender sender;
    private final Moderation moderation;
    private final MessageMix mix;
    private final GapMeter gapMeter;
    private final RunClock clock;
    private final SplittableRandom seeds;
    private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();
    private @Nullable Schedule load;

    /** A room and those of its users who take part in a schedule. */
    private record ActiveRoom(Population.Room room, int[] senders, WeightedSampler senderRanks, int[] actors) {}

    public TrafficGenerator(
            long seed,
            Traffic traffic,
            Accounts accounts,
            EventSender sender,
            GapMeter gapMeter,
            RunClock clock,
            Retractions retractions) {
        this.accounts = accounts;
        this.traffic = traffic;
        this.sender = sender;
        this.gapMeter = gapMeter;
        this.clock = clock;
        seeds = new SplittableRandom(seed).split();
        text = new TextGenerator(traffic);
        mix = new MessageMix(traffic.mix(), accounts);
        sender.setConfirmationListener(mix::recordConfirmation);
        moderation = new Moderation(accounts, sender, text, clock, retractions);
    }

    public Moderation getModeration() {
        return moderation;
    }

    public boolean isLoadRunning() {
        return load != null;
    }

    /** Replaces the background load. Returns after the sends of the previous load have ended. */
    public void setLoad(double rate) {
        Schedule previous = load;
        if (previous != null) {
            previous.isStopped = true;
        }
        load = rate == 0
                ? null
                : new Schedule(
                        EventSender.Source.LOAD, accounts.getPopulation().rooms(), _ -> true, rate, Long.MAX_VALUE);
        if (previous != null) {
            previous.awaitCompletion();
        }
    }

    /** Returns a task that waits until the honest ones of {@code servers} have confirmed this host's messages. */
    public Runnable startFill(String className, Set<Integer> servers, long messageCount, double rate) {
        Population population = accounts.getPopulation();
        List<Population.Room> rooms = population.rooms().stream()
                .filter(room -> room.className().equals(className))
                .toList();
        IntPredicate isSelected = server -> servers.contains(server) && population.isHonest(server);
        return new Schedule(EventSender.Source.FILL, rooms, isSelected, rate, messageCount)::awaitCompletion;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // trackSend records every failure.
    private final class Schedule {
        final EventSender.Source source;
        final List<ActiveRoom> rooms = new ArrayList<>();
        final WeightedSampler roomSampler;
        final int maxPendingSends;
        final Semaphore permits;
        final SplittableRandom random = seeds.split();
        final CompletableFuture<Void> scheduling;
        volatile boolean isStopped;

        Schedule(
                EventSender.Source source,
                List<Population.Room> candidates,
                IntPredicate isSelected,
                double rate,
                long messageCount) {
            this.source = source;
            IntPredicate isActive =
                    user -> isSelected.test(accounts.getPopulation().getServerOf(user));
            for (Population.Room room : candidates) {
                List<Integer> users = room.users();
                int[] ranks = IntStream.range(0, users.size())
                        .filter(rank -> isActive.test(users.get(rank)))
                        .toArray();
                if (ranks.length > 0) {
                    rooms.add(new ActiveRoom(
                            room,
                            Arrays.stream(ranks).map(users::get).toArray(),
                            new WeightedSampler(ranks.length, i -> Math.pow(ranks[i] + 1, -traffic.senderZipf())),
                            room.targets().stream()
                                    .mapToInt(user -> user)
                                    .filter(isActive)
                                    .toArray()));
                }
            }
            if (rooms.isEmpty()) {
                throw new IllegalArgumentException(
                        "fill: no honest, running server in 'servers' is in a room of that class");
            }
            // The minimum lets a fill use a class of weight 0.
            roomSampler = new WeightedSampler(
                    rooms.size(), i -> Math.max(rooms.get(i).room.weight(), Double.MIN_NORMAL));
            maxPendingSends = source == EventSender.Source.FILL ? MAX_PENDING_FILL_SENDS : MAX_PENDING_LOAD_SENDS;
            permits = new Semaphore(maxPendingSends);
            scheduling = CompletableFuture.runAsync(
                    () -> scheduleSends(isActive, rate, messageCount),
                    task -> Thread.ofPlatform().daemon().name("schedule").start(task));
        }

        /** Arrivals are a Poisson process. */
        void scheduleSends(IntPredicate isActive, double rate, long messageCount) {
            double scheduledMicros = (double) clock.getMicros();
            for (long count = 0; count < messageCount && firstFailure.get() == null; count++) {
                scheduledMicros += random.nextExponential() * 1e6 / rate;
                while (!isStopped && clock.getMicros() < (long) scheduledMicros) {
                    clock.sleepUntil(Math.min((long) scheduledMicros, clock.getMicros() + 50_000));
                }
                if (isStopped) {
                    return;
                }
                ActiveRoom room = rooms.get(roomSampler.drawIndex(random));
                scheduleMessage(room, (long) scheduledMicros);
                if (random.nextDouble(100) < traffic.stateChangePercent()) {
                    scheduleStateChange(room, isActive.test(room.room.creator()));
                }
                gapMeter.compressFullBlock();
            }
        }

        void scheduleMessage(ActiveRoom room, long scheduledMicros) {
            int user = room.senders[room.senderRanks.drawIndex(random)];
            RandomGenerator bodyRandom = random.split();
            int server = accounts.getPopulation().getServerOf(user);
            if (!accounts.isLocal(server)) {
                return;
            }
            ObjectNode content = createContent(room.room, user, scheduledMicros, bodyRandom);
            String type = traffic.text() == Traffic.Text.MEGOLM ? EventTypes.ENCRYPTED : EventTypes.MESSAGE;
            IntFunction<EventSender.Request> createRequest = member ->
                    new EventSender.Request(source, room.room.index(), member, type, null, content, scheduledMicros);
            permits.acquireUninterruptibly();
            // The observer sends the message of a removed user, so that moderation does not lower the rate.
            EventSender.Request request = mix.drawRequest(createRequest.apply(user), bodyRandom);
            trackSend(sender.sendEvent(request)
                    .thenCompose(outcome -> needsResend(outcome) && request.user() != server
                            ? sender.sendEvent(createRequest.apply(server))
                            : CompletableFuture.completedFuture(outcome))
                    .thenAccept(outcome -> {
                        if (source == EventSender.Source.FILL && outcome != EventSender.Outcome.CONFIRMED) {
                            throw new IllegalStateException(
                                    "server " + server + " did not confirm a fill message in room " + room.room.index()
                                            + "; the error is in the run record's sends");
                        }
                    }));
        }

        /** Only a load message carries {@code scheduledMicros}, from which its delivery latency is measured. */
        ObjectNode createContent(Population.Room room, int user, long scheduledMicros, RandomGenerator bodyRandom) {
            String body = text.generateBody(bodyRandom);
            boolean isLoad = source == EventSender.Source.LOAD;
            if (traffic.text() == Traffic.Text.MEGOLM) {
                return MegolmContent.createContent(
                        List.of(body), room.index(), user, isLoad ? scheduledMicros : 0, bodyRandom);
            }
            ObjectNode content = MatrixClient.createTextContent(body);
            return isLoad ? content.put(EventTable.SCHEDULED_FIELD, scheduledMicros) : content;
        }

        /** A 403 after a retry, as when the server closed an idle connection, leaves a send unconfirmed. */
        boolean needsResend(EventSender.Outcome outcome) {
            return source == EventSender.Source.FILL
                    ? outcome != EventSender.Outcome.CONFIRMED
                    : outcome == EventSender.Outcome.REFUSED;
        }

        void scheduleStateChange(ActiveRoom room, boolean isCreatorActive) {
            boolean isByCreator = isCreatorActive && (room.actors.length == 0 || random.nextDouble() < CREATOR_SHARE);
            if (!isByCreator && room.actors.length == 0) {
                return;
            }
            int actor = isByCreator ? room.room.creator() : room.actors[random.nextInt(room.actors.length)];
            RandomGenerator changeRandom = random.split();
            if (accounts.isLocal(accounts.getPopulation().getServerOf(actor))) {
                permits.acquireUninterruptibly();
                trackSend(CompletableFuture.runAsync(
                        () -> moderation.changeState(room.room, actor, changeRandom), Thread::startVirtualThread));
            }
        }

        void trackSend(CompletableFuture<Void> send) {
            send.whenComplete((_, failure) -> {
                if (failure != null) {
                    firstFailure.compareAndSet(null, String.valueOf(failure.getMessage()));
                }
                permits.release();
            });
        }

        void awaitCompletion() {
            scheduling.join();
            permits.acquireUninterruptibly(maxPendingSends);
            String failure = firstFailure.getAndSet(null);
            if (failure != null) {
                throw new IllegalStateException(failure);
            }
        }
    }
}

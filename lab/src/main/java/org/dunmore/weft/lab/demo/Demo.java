package org.dunmore.weft.lab.demo;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.dunmore.weft.lab.cluster.Cluster;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;

/** Chats in one room, splits the federation in two, chats on both sides, heals it and compares the histories. */
final class Demo {
    static final List<String> USERNAMES = List.of("logistics", "clinic", "water", "shelter", "transport", "radio");

    private static final List<Set<Integer>> SIDES = List.of(Set.of(0, 1, 2), Set.of(3, 4, 5));
    private static final int SPLIT_MESSAGES_PER_USER = 700;
    private static final List<String> SUPPLIES =
            List.of("water", "rice", "blankets", "fuel", "tents", "vaccines", "soap");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private final Cluster cluster;
    private final List<DemoUser> users;
    private final String roomId;
    private final Set<String> confirmedIds = ConcurrentHashMap.newKeySet();

    Demo(Cluster cluster) {
        this.cluster = cluster;
        EventLoopGroup eventLoops = HttpEndpoint.createEventLoops("demo", 1);
        users = cluster.getServers().stream()
                .map(server -> DemoUser.registerUser(eventLoops, server, USERNAMES.get(server.index())))
                .toList();
        roomId = users.getFirst().client().createRoom("Operations", null).join();
    }

    void runSplitAndHeal() throws IOException, InterruptedException {
        System.out.println("\n1. One user on each server joins the room Operations and sends a message.");
        int commonCount = users.getFirst().fetchEventCount(roomId) + 2 * users.size() - 1;
        for (DemoUser user : users.subList(1, users.size())) {
            joinRoom(user);
        }
        awaitEventCount(commonCount, commonCount, sendMessages("hello", 1));

        int sideCount = SPLIT_MESSAGES_PER_USER * SIDES.getFirst().size();
        int totalCount = commonCount + 2 * sideCount;
        System.out.printf("%n2. The network splits into west and east. Each side sends %d messages.%n", sideCount);
        splitNetwork();
        awaitEventCount(commonCount + sideCount, totalCount, sendMessages("split", SPLIT_MESSAGES_PER_USER));

        System.out.println("\n3. The network heals. The servers are not told.");
        long healNanos = System.nanoTime();
        cluster.healNetwork();
        awaitEventCount(totalCount, totalCount, CompletableFuture.completedFuture(null));
        System.out.printf(
                "  Healed in %.2f s, with %d kB across the cut (made by %s).%n",
                (System.nanoTime() - healNanos) / 1e9, cluster.readCutBytes() / 1000, cluster.describeMethod());

        System.out.println("\n4. Each user reads the whole history from their own server.");
        verifyHistories();
    }

    private void splitNetwork() throws IOException {
        cluster.cutGroups(SIDES, false);
    }

    /** Retries, because a server that just started may not have learned the creator's address yet. */
    private void joinRoom(DemoUser user) throws InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            try {
                user.client().joinRoom(roomId, users.getFirst().server().name()).join();
                return;
            } catch (CompletionException e) {
                if (Instant.now().isAfter(deadline)) {
                    throw e;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Sends {@code count} messages from each user, one after the other, and the users in parallel. */
    private CompletableFuture<?> sendMessages(String transactionPrefix, int count) {
        List<CompletableFuture<?>> senders = new ArrayList<>();
        for (DemoUser user : users) {
            RandomGenerator random = new SplittableRandom(user.server().index());
            CompletableFuture<?> sender = CompletableFuture.completedFuture(null);
            for (int index = 0; index < count; index++) {
                String transactionId = transactionPrefix + index;
                JsonNode content = MatrixClient.createTextContent("Block %d needs %d crates of %s."
                        .formatted(
                                random.nextInt(1, 90),
                                random.nextInt(2, 40),
                                SUPPLIES.get(random.nextInt(SUPPLIES.size()))));
                sender = sender.thenCompose(_ -> user.client().sendMessage(roomId, transactionId, content))
                        .thenAccept(confirmedIds::add);
            }
            senders.add(sender);
        }
        return CompletableFuture.allOf(senders.toArray(CompletableFuture[]::new));
    }

    /** Shows progress until {@code sends} is done and every server holds {@code expectedCount} events. */
    private void awaitEventCount(int expectedCount, int totalCount, CompletableFuture<?> sends)
            throws IOException, InterruptedException {
        ProgressDisplay display =
                new ProgressDisplay(users.stream().map(Demo::formatLabel).toList(), totalCount);
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            if (sends.isDone()) {
                sends.join();
            } else {
                deadline = Instant.now().plus(TIMEOUT);
            }
            List<Integer> counts =
                    users.stream().map(user -> user.fetchEventCount(roomId)).toList();
            boolean isComplete = sends.isDone() && Collections.min(counts) >= expectedCount;
            display.showCounts(counts, isComplete);
            if (isComplete) {
                return;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new IOException("servers hold %s events after %d s, expected %d each"
                        .formatted(counts, TIMEOUT.toSeconds(), expectedCount));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void verifyHistories() throws IOException {
        List<String> firstHistory = users.getFirst().fetchHistory(roomId);
        if (!Set.copyOf(firstHistory).containsAll(confirmedIds)) {
            throw new IOException(users.getFirst().server().name() + " does not serve every confirmed message");
        }
        for (DemoUser user : users.subList(1, users.size())) {
            if (!user.fetchHistory(roomId).equals(firstHistory)) {
                throw new IOException(user.server().name() + " and "
                        + users.getFirst().server().name() + " serve different histories");
            }
        }
        System.out.printf(
                "  All %d servers serve the same %d events in the same order, with all %d confirmed messages.%n",
                users.size(), firstHistory.size(), confirmedIds.size());
    }

    /** Prints the logins, then splits or heals at each line of input. Returns at the end of the input. */
    void runInteractively() throws IOException {
        System.out.println("\nOpen a URL in a browser, or give it to a Matrix client as the homeserver:");
        for (DemoUser user : users) {
            System.out.printf(
                    "  %-20s %s  user %-22s password %s%n",
                    formatLabel(user), user.server().clientUrl(), user.client().userId(), user.password());
        }
        System.out.println("\nStatus pages (any user name, and the token as the password):");
        for (DemoUser user : users) {
            System.out.printf(
                    "  %-20s %s  token %s%n",
                    formatLabel(user), user.server().adminUrl(), user.server().adminToken());
        }
        while (IO.readln("\nConnected. Enter splits west from east; Ctrl-C stops. ") != null) {
            splitNetwork();
            IO.readln("\nSplit. Enter heals; Ctrl-C stops. ");
            cluster.healNetwork();
        }
    }

    private static String formatLabel(DemoUser user) {
        return (SIDES.getFirst().contains(user.server().index()) ? "west " : "east ")
                + user.server().name();
    }
}

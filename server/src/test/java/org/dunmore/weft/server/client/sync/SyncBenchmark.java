package org.dunmore.weft.server.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.fixture.BenchmarkServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.history.OrderBenchmark;
import org.dunmore.weft.server.http.BodyWriterTest;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.HttpLimits;
import org.dunmore.weft.server.http.HttpServer;

/**
 * Measures /sync over HTTP on one event loop, while a local user sends 100 messages a second. The arguments are {@code
 * gap CLIENT_COUNT zstd|gzip|identity} or {@code live CLIENT_COUNT ROOM_SIZE}.
 */
public final class SyncBenchmark {
    private static final int GAP_LENGTH = 200_000;
    private static final int LIVE_MESSAGE_COUNT = 2000;
    private static final long SEND_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** All clients send their first long poll at once, which is not the steady state. */
    private static final long POLL_START_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final String LAZY_FILTER = TestUser.encodeFilter(
            "{'room':{'timeline':{'org.dunmore.weft.gapless':true},'state':{'lazy_load_members':true}}}");
    private static final String MESSAGE_MARKER = "\"type\":\"m.room.message\"";

    private final BenchmarkServer bench;
    private final InetSocketAddress address;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final LongArrayList deliveryNanos = new LongArrayList();
    private long receivedBytes;

    private SyncBenchmark(BenchmarkServer bench) {
        this.bench = bench;
        address = bench.callOnLoop(
                        () -> new HttpServer(bench.eventLoop, bench.committer, bench.server.router, HttpLimits.DEFAULT))
                .bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .join();
    }

    public static void main(String[] arguments) throws IOException {
        try (BenchmarkServer bench = new BenchmarkServer()) {
            SyncBenchmark benchmark = new SyncBenchmark(bench);
            if (arguments[0].equals("gap")) {
                benchmark.measureGap(Integer.parseInt(arguments[1]), arguments[2]);
            } else {
                benchmark.measureLive(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
            }
        }
    }

    private void measureGap(int clientCount, String encoding) {
        List<Client> clients = connectClients(clientCount, _ -> bench.roomId, encoding);
        RoomId liveRoom = bench.callOnLoop(() -> bench.reader.createRoom());
        bench.appendEvents(bench.getTipIds(), GAP_LENGTH, 0, BenchmarkServer.ORIGIN_COUNT, (index, _) -> index, 0);
        runClients(clients, GAP_LENGTH - BenchmarkServer.ORIGIN_COUNT, List.of(liveRoom), 0);
    }

    private void measureLive(int clientCount, int roomSize) {
        List<RoomId> roomIds = IntStream.range(0, clientCount / roomSize)
                .mapToObj(_ -> bench.callOnLoop(() -> bench.reader.createRoom()))
                .toList();
        runClients(
                connectClients(clientCount, index -> roomIds.get(index / roomSize), "gzip"),
                LIVE_MESSAGE_COUNT / roomIds.size(),
                roomIds,
                POLL_START_NANOS);
        System.out.println("delivery " + OrderBenchmark.formatNanos(deliveryNanos));
    }

    private List<Client> connectClients(int clientCount, IntFunction<RoomId> roomSelector, String encoding) {
        List<TestUser> users = IntStream.range(0, clientCount)
                .mapToObj(index -> bench.server.getUser("user" + index))
                .toList();
        IntStream.range(0, clientCount)
                .forEach(index -> bench.callOnLoop(() -> users.get(index).joinRoom(roomSelector.apply(index))));
        return users.stream().map(user -> new Client(user.id(), encoding)).toList();
    }

    /** Sends to {@code liveRooms} in turn until every client has received {@code messageCount} messages. */
    private void runClients(List<Client> clients, int messageCount, List<RoomId> liveRooms, long delayNanos) {
        long startCpuNanos = bench.getLoopCpuNanos();
        long startNanos = System.nanoTime() + delayNanos;
        CompletableFuture<Void> done = CompletableFuture.allOf(clients.stream()
                .map(client -> CompletableFuture.runAsync(() -> client.readMessages(messageCount), executor))
                .toArray(CompletableFuture[]::new));
        List<CompletableFuture<Long>> confirmations = new ArrayList<>();
        while (!done.isDone()) {
            long dueNanos = startNanos + confirmations.size() * SEND_PERIOD_NANOS;
            RoomId roomId = liveRooms.get(confirmations.size() % liveRooms.size());
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            confirmations.add(
                    CompletableFuture.runAsync(() -> bench.reader.sendText(roomId, "due " + dueNanos), bench.eventLoop)
                            .thenComposeAsync(_ -> bench.committer.awaitDurable(), bench.eventLoop)
                            .thenApply(_ -> System.nanoTime() - dueNanos));
        }
        done.join();
        System.out.printf(
                Locale.ROOT,
                "%d clients, %d messages each: %.2f s, loop CPU %.2f s, %.1f bytes a message; confirm %s%n",
                clients.size(),
                messageCount,
                (System.nanoTime() - startNanos) / 1e9,
                (bench.getLoopCpuNanos() - startCpuNanos) / 1e9,
                (double) receivedBytes / clients.size() / messageCount,
                OrderBenchmark.formatNanos(
                        LongArrayList.toList(confirmations.stream().mapToLong(CompletableFuture::join))));
    }

    private synchronized void recordResponse(int byteCount, String body) {
        receivedBytes += byteCount;
        for (int index = body.indexOf("\"due "); index >= 0; index = body.indexOf("\"due ", index + 1)) {
            deliveryNanos.add(System.nanoTime() - Long.parseLong(body, index + 5, body.indexOf('"', index + 1), 10));
        }
    }

    /** A minimal HTTP client, so that thousands of them cost less than the server. */
    private final class Client {
        private final String headers;
        private final Socket socket;
        private final InputStream input;
        private String token = "";
        private int bodyLength;

        Client(String userId, String encoding) {
            headers = " HTTP/1.1\r\nhost: bench\r\naccept-encoding: " + encoding + "\r\nauthorization: Bearer " + userId
                    + "\r\n\r\n";
            try {
                socket = new Socket(address.getAddress(), address.getPort());
                input = new BufferedInputStream(socket.getInputStream(), 1024);
                requestSync();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void readMessages(int messageCount) {
            try (socket) {
                int receivedCount = 0;
                while (receivedCount < messageCount) {
                    String body = requestSync();
                    recordResponse(bodyLength, body);
                    for (int index = body.indexOf(MESSAGE_MARKER);
                            index >= 0;
                            index = body.indexOf(MESSAGE_MARKER, index + 1)) {
                        receivedCount++;
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private String requestSync() throws IOException {
            socket.getOutputStream()
                    .write(("GET /_matrix/client/v3/sync?timeout=30000&since=" + token + LAZY_FILTER + headers)
                            .getBytes(UTF_8));
            StringBuilder head = new StringBuilder();
            while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
                head.append(Character.toString(input.read()));
            }
            int lengthIndex = head.indexOf("content-length: ") + "content-length: ".length();
            bodyLength = Integer.parseInt(head, lengthIndex, head.indexOf("\r", lengthIndex), 10);
            byte[] bytes = input.readNBytes(bodyLength);
            if (head.indexOf("content-encoding") >= 0) {
                bytes = BodyWriterTest.decodeBody(
                        head.indexOf("gzip") >= 0 ? ContentCoding.GZIP : ContentCoding.ZSTD, bytes);
            }
            String body = new String(bytes, StandardCharsets.ISO_8859_1);
            assertThat(body.startsWith("{\"next_batch\":\""))
                    .as(() -> head + body)
                    .isTrue();
            token = body.substring(15, body.indexOf('"', 15));
            return body;
        }
    }
}

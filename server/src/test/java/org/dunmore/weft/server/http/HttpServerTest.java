package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest implements CommitGate {
    private static final HttpLimits LIMITS = new HttpLimits(4, 1000, 200_000, 1 << 20, 60_000);
    private static final int LARGE_BODY_BYTES = 32 << 20;
    private static final int BURST_CONNECTION_COUNT = 300;

    private final EventLoop eventLoop = Sockets.createEventLoop();
    private final Router router = new Router()
            .addRoute(
                    "PUT",
                    "/echo/{name}",
                    request -> createText(request.getPathParameter("name") + new String(request.getBody(), UTF_8)))
            .addRoute("GET", "/echo/literal", _ -> createText("literal"))
            .addRoute(
                    "GET",
                    "/bytes",
                    request -> Response.fromBytes(
                            "text/plain", new byte[request.getQueryInteger("count", 0, LARGE_BODY_BYTES)]));
    private volatile CompletableFuture<Void> durability = CompletableFuture.completedFuture(null);
    private HttpServer server;
    private InetSocketAddress address;

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return durability;
    }

    @Override
    public boolean isStorageAvailable() {
        return true;
    }

    @BeforeEach
    void identifyUsersByHeader() {
        router.setClientIdentifier(
                request -> Objects.requireNonNullElse(request.findHeader("user"), request.getAddressId(Set.of())));
    }

    @AfterEach
    void stopServer() {
        Sockets.stopEventLoop(eventLoop);
    }

    @Test
    void pipelinedRequestsAreRoutedAndAnsweredInOrder() throws IOException {
        startServer(LIMITS);
        String responses = exchangeMessages("PUT /echo/a%2Fb+ HTTP/1.1\r\ncontent-length: 2\r\n\r\n!!"
                + "PUT /echo/c HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\nd\r\n1\r\ne\r\n0\r\n\r\n"
                + "GET /echo/x HTTP/1.1\r\n\r\nPUT /echo/%zz HTTP/1.1\r\n\r\nOPTIONS /any HTTP/1.1\r\n\r\n"
                + "GET /other HTTP/1.1\r\n\r\nGET /echo/literal HTTP/1.0\r\n\r\n");
        assertThat(responses)
                .containsSubsequence(
                        "allow-origin: *",
                        "\na/b+!!",
                        "\ncde",
                        " 405 ",
                        "M_UNRECOGNIZED",
                        " 400 ",
                        "M_INVALID_PARAM",
                        "allow-headers: Authorization",
                        " 404 ",
                        "M_UNRECOGNIZED",
                        "\nliteral");
    }

    @Test
    void responseWaitsForDurability() throws Exception {
        durability = new CompletableFuture<>();
        startServer(LIMITS);
        try (Socket socket = sendRequest("PUT /echo/" + "x".repeat(2000) + "saved HTTP/1.0\r\n\r\n")) {
            waitUntil(() -> server.responsePool.getUsedAmount() > 0);
            assertThat(socket.getInputStream().available()).isZero();
            eventLoop.execute(() -> durability.complete(null));
            assertThat(readText(socket)).endsWith("saved");
        }
    }

    @Test
    void failedWriteClosesTheConnectionWithoutAResponse() throws IOException {
        durability = CompletableFuture.failedFuture(new IOException("disk error"));
        startServer(LIMITS);
        assertThat(exchangeMessages("PUT /echo/saved HTTP/1.1\r\n\r\n")).isEmpty();
    }

    @Test
    void oversizedAndMalformedRequestsAreRefused() throws IOException {
        startServer(LIMITS);
        assertThat(exchangeMessages("PUT /echo/a HTTP/1.1\r\ncontent-length: 1001\r\n\r\n" + "x".repeat(1001)
                        + "GET /echo/literal HTTP/1.0\r\n\r\n"))
                .containsSubsequence(" 413 ", "M_TOO_LARGE", "literal");
        assertThat(exchangeMessages(
                        "PUT /echo/a HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(200)))
                .contains(" 413 ", "chunks");
        assertThat(exchangeMessages("NOT HTTP\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchangeMessages("GET / HTTP/1.1\r\nx: " + "x".repeat(9000) + "\r\n\r\n"))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void fullRequestBufferRefusesTheLargestUserAndEvictsItForAnother() throws Exception {
        startServer(new HttpLimits(4, 10_000, 6000, 1000, 60_000));
        String request = "PUT /echo/a HTTP/1.0\r\nuser: %s\r\ncontent-length: %d\r\n\r\n%s";
        try (Socket upload = sendRequest(request.formatted("@a", 10_000, "x".repeat(7900)))) {
            waitUntil(() -> server.requestPool.getUsedAmount() >= 5800);
            assertThat(exchangeMessages(request.formatted("@a", 3000, "x".repeat(3000))))
                    .contains(" 429 ", "retry-after: 1");
            assertThat(exchangeMessages(request.formatted("@a", 1000, "x".repeat(1000))))
                    .contains(" 200 ");
            assertThat(exchangeMessages(request.formatted("@b", 3000, "x".repeat(3000))))
                    .contains(" 200 ");
            assertThat(readText(upload)).isEmpty();
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void incompleteHeadIsEvictedForANewRequestFromTheSameAddress() throws Exception {
        startServer(new HttpLimits(4, 1000, 6000, 1000, 60_000));
        try (Socket incomplete = sendRequest("GET /" + "x".repeat(8000))) {
            waitUntil(() -> server.requestPool.getUsedAmount() >= 5900);
            assertThat(exchangeMessages("GET /echo/literal?" + "x".repeat(3000) + " HTTP/1.0\r\n\r\n"))
                    .endsWith("literal");
            assertThat(readText(incomplete)).isEmpty();
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void largeBodiesArriveWholeAndInOrder() throws Exception {
        startServer(HttpLimits.DEFAULT);
        String body = IntStream.range(0, 40_000).mapToObj(Integer::toString).collect(Collectors.joining());
        String request = "PUT /echo/%s HTTP/1.%d\r\ncontent-length: " + body.length() + "\r\n\r\n" + body;
        String responses = exchangeMessages(request.formatted("a", 1) + request.formatted("b", 0));
        // containsSubsequence takes 15 s for strings of this length.
        assertThat(responses.indexOf("a" + body)).isNotNegative().isLessThan(responses.indexOf("b" + body));
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void reusedConnectionAccumulatesNoChargeAndEndsAfterALongHead() throws Exception {
        startServer(new HttpLimits(4, 1000, 10_000, 1000, 60_000));
        try (Socket socket = sendRequest("")) {
            for (int count = 0; count < 1000; count++) {
                socket.getOutputStream().write("PUT /echo/a HTTP/1.1\r\ncontent-length: 1\r\n\r\n!".getBytes(UTF_8));
                for (int next = 0; next != '!'; next = socket.getInputStream().read()) {
                    assertThat(next).isNotNegative();
                }
            }
            waitUntil(() -> server.requestPool.getUsedAmount() < 100);
            socket.getOutputStream()
                    .write(("GET /echo/literal?" + "x".repeat(5000) + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
            assertThat(readText(socket)).contains("connection: close").endsWith("literal");
        }
    }

    @Test
    void fullResponseBufferRefusesTheLargestUserAndEvictsItForAnother() throws Exception {
        startServer(LIMITS);
        String request = "GET /bytes?count=%d HTTP/1.0\r\nuser: %s\r\n\r\n";
        try (Socket unread = sendRequest(request.formatted(LARGE_BODY_BYTES, "@a"))) {
            waitUntil(() -> server.responsePool.getUsedAmount() > 0);
            assertThat(exchangeMessages(request.formatted(100_000, "@a"))).contains(" 429 ");
            assertThat(exchangeMessages(request.formatted(100, "@a"))).contains(" 200 ");
            assertThat(exchangeMessages(request.formatted(LARGE_BODY_BYTES, "@b")))
                    .contains(" 429 ");
            assertThat(exchangeMessages(request.formatted(100_000, "@b"))).contains(" 200 ");
            assertThatThrownBy(() -> readText(unread)).isInstanceOf(SocketException.class);
        }
        waitUntil(() -> server.responsePool.getUsedAmount() == 0);
    }

    @Test
    void newConnectionEvictsTheOldestOfTheUserWithTheMost() throws Exception {
        AtomicInteger pollCount = new AtomicInteger();
        router.addAsyncRoute("GET", "/poll", request -> {
            pollCount.incrementAndGet();
            request.setDisconnectListener(pollCount::decrementAndGet);
            return new CompletableFuture<>();
        });
        startServer(new HttpLimits(3, 1000, 1000, 1000, 60_000));
        String request = "GET /poll HTTP/1.1\r\nuser: %s\r\n\r\n";
        try (Socket _ = sendRequest(request.formatted("@a"));
                Socket evicted = sendRequest(request.formatted("@b"))) {
            waitUntil(() -> pollCount.get() == 2);
            try (Socket _ = sendRequest(request.formatted("@b"))) {
                waitUntil(() -> pollCount.get() == 3);
                assertThat(exchangeMessages("GET /echo/literal HTTP/1.0\r\n\r\n"))
                        .endsWith("literal");
                assertThat(readText(evicted)).isEmpty();
                waitUntil(() -> pollCount.get() == 2);
            }
        }
        waitUntil(() -> server.getConnectionCount() == 0 && server.connectionPool.getUsedAmount() == 0);
    }

    @Test
    void oneAddressCannotExcludeAnotherFromTheConnections() throws Exception {
        startServer(new HttpLimits(2, 1000, 1000, 1000, 60_000));
        try (Socket other = new Socket(address.getAddress(), address.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0);
                Socket idle = sendRequest("")) {
            waitUntil(() -> server.getConnectionCount() == 2);
            assertThat(exchangeMessages("GET /echo/literal HTTP/1.0\r\n\r\n")).endsWith("literal");
            assertThat(readText(idle)).isEmpty();
            other.getOutputStream().write("GET /echo/literal HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            assertThat(readText(other)).endsWith("literal");
        }
    }

    @Test
    void heapOfAWaitingHandlerCountsAsBufferedInput() throws Exception {
        AtomicInteger cancelCount = new AtomicInteger();
        router.addAsyncRoute("GET", "/poll", request -> {
            request.addRetainedBytes(150_000);
            request.setDisconnectListener(cancelCount::incrementAndGet);
            return new CompletableFuture<>();
        });
        startServer(LIMITS);
        String request = "GET /poll HTTP/1.1\r\nuser: @a\r\n\r\n";
        try (Socket _ = sendRequest(request)) {
            waitUntil(() -> server.requestPool.getUsedAmount() > 0);
            assertThat(exchangeMessages(request)).contains(" 429 ");
            waitUntil(() -> cancelCount.get() == 1);
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void onlyATrustedProxyNamesTheClientAddress() throws IOException {
        router.addRoute(
                "GET",
                "/address",
                request -> createText(request.getAddressId(Set.of(
                        InetAddress.ofLiteral(request.getQueryParameter("proxy")),
                        InetAddress.ofLiteral("192.0.2.9")))));
        startServer(LIMITS);
        String request = "GET /address?proxy=%s HTTP/1.0\r\nx-forwarded-for: %s\r\n\r\n";
        assertThat(exchangeMessages(request.formatted("127.0.0.2", "192.0.2.1")))
                .endsWith("\n127.0.0.1");
        Map.of(
                        "192.0.2.1, 192.0.2.2", "192.0.2.2",
                        "192.0.2.1\r\nx-forwarded-for: 192.0.2.3, 192.0.2.9", "192.0.2.3",
                        "192.0.2.1, unknown", "127.0.0.1",
                        "", "127.0.0.1",
                        "192.0.2.1:50123, 192.0.2.9:443", "192.0.2.1",
                        "[2001:db8:0:2::7]:50123", "20010db800000002",
                        "2001:db8:0:1::7", "20010db800000001")
                .forEach((header, expectedId) -> assertThat(
                                assertDoesNotThrow(() -> exchangeMessages(request.formatted("127.0.0.1", header))))
                        .endsWith("\n" + expectedId));
    }

    @Test
    void timeoutClosesIdleConnectionsButNotLongPolls() throws Exception {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> disconnected = new CompletableFuture<>();
        router.addAsyncRoute("GET", "/poll", request -> {
            request.setDisconnectListener(() -> disconnected.complete(null));
            started.complete(null);
            return new CompletableFuture<>();
        });
        startServer(new HttpLimits(4, 1000, 1000, 1000, 1000));
        try (Socket _ = sendRequest("GET /poll HTTP/1.1\r\n\r\n")) {
            started.join();
            assertThat(exchangeMessages("GET /incomplete HTTP/1.1\r\n")).isEmpty();
            assertThat(disconnected).isNotDone();
        }
        disconnected.get(30, TimeUnit.SECONDS);
    }

    @Test
    void largeBodyIsCompressedOnlyIfTheClientAcceptsIt() throws IOException {
        startServer(LIMITS);
        String request = "GET /bytes?count=5000 HTTP/1.0\r\naccept-encoding: %s\r\n\r\n";
        assertThat(exchangeMessages(request.formatted("br, gzip;q=0"))).contains("content-length: 5000");
        String[] headAndBody = exchangeMessages(request.formatted("gzip, br")).split("\r\n\r\n", 2);
        assertThat(headAndBody[0]).contains("content-encoding: gzip");
        try (InputStream body =
                new GZIPInputStream(new ByteArrayInputStream(headAndBody[1].getBytes(StandardCharsets.ISO_8859_1)))) {
            assertThat(body.readAllBytes()).isEqualTo(new byte[5000]);
        }
    }

    @Test
    void framesPipelinedHeadAndStreamedResponsesExactly() throws Exception {
        router.addRoute("GET", "/stream", _ -> {
            ArrayDeque<byte[]> chunks =
                    new ArrayDeque<>(List.of("a".repeat(26).getBytes(UTF_8), new byte[0], "b".getBytes(UTF_8)));
            return Response.fromChunks("text/plain", chunks::poll);
        });
        startServer(LIMITS);
        String head =
                "HTTP/1.1 200 OK\r\naccess-control-allow-origin: *\r\ncache-control: no-store\r\ncontent-type: text/plain\r\n";
        String chunkedHead = head + "transfer-encoding: chunked\r\n\r\n";
        assertThat(exchangeMessages("PUT /echo/x HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1\r\n\r\ny"
                        + "HEAD /echo/literal HTTP/1.1\r\n\r\nHEAD /stream HTTP/1.1\r\n\r\n"
                        + "GET /stream HTTP/1.1\r\n\r\nGET /stream HTTP/1.0\r\n\r\nGET /echo/literal HTTP/1.1\r\n\r\n"))
                .isEqualTo("HTTP/1.1 100 Continue\r\n\r\n" + head + "content-length: 2\r\n\r\nxy"
                        + head + "content-length: 7\r\n\r\n"
                        + chunkedHead
                        + chunkedHead + "1a\r\n" + "a".repeat(26) + "\r\n1\r\nb\r\n0\r\n\r\n"
                        + head + "connection: close\r\n\r\n" + "a".repeat(26) + "b");
    }

    @Test
    void streamFollowsTheReaderAndAFailureTruncatesIt() throws Exception {
        AtomicInteger chunkCount = new AtomicInteger();
        router.addRoute(
                "GET",
                "/stream",
                _ -> Response.fromChunks(
                        "text/plain", () -> chunkCount.incrementAndGet() > 500 ? null : new byte[65_536]));
        router.addRoute(
                "GET",
                "/broken",
                _ -> Response.fromChunks("text/plain", () -> {
                    throw new IllegalStateException("injected failure");
                }));
        startServer(LIMITS);
        try (Socket socket = sendRequest("GET /stream HTTP/1.1\r\nconnection: close\r\n\r\n")) {
            waitUntil(() -> server.responsePool.getUsedAmount() > 0);
            assertThat(chunkCount.get()).isLessThan(500);
            String response = readText(socket);
            assertThat(response.length()).isGreaterThan(500 * 65_536);
            assertThat(response.endsWith("\r\n0\r\n\r\n")).isTrue();
        }
        assertThat(exchangeMessages("GET /broken HTTP/1.1\r\n\r\n"))
                .contains("chunked")
                .doesNotContain("\r\n0\r\n");
    }

    @Test
    void connectionBehindBurstOfAnotherUserIsServedBeforeMostAreRegistered() throws Exception {
        String response = exchangeAfterBurst(1000);
        assertThat(Integer.parseInt(response.substring(response.lastIndexOf('\n') + 1)))
                .as("registered connections")
                .isLessThan(BURST_CONNECTION_COUNT / 2);
        waitUntil(() -> server.getConnectionCount() == 0 && server.connectionPool.getUsedAmount() == 0);
    }

    @Test
    void unregisteredConnectionsCountTowardTheLimit() throws Exception {
        assertThat(exchangeAfterBurst(20)).startsWith("HTTP/1.1 200");
        waitUntil(() -> server.scheduler.getTaskCount() == 0 && server.connectionPool.getUsedAmount() == 0);
    }

    /** Returns the response to a request that follows a burst in the accept queue. Its body is the connection count. */
    private String exchangeAfterBurst(int maxConnections) throws Exception {
        router.setClientIdentifier(Request::getAccessToken);
        router.addRoute("PUT", "/count", request -> {
            assertThat(request.getBody()).hasSize(1500);
            assertThat(server.scheduler.getTaskCount()).isLessThan(2 * maxConnections);
            return createText(Integer.toString(server.getConnectionCount()));
        });
        startServer(new HttpLimits(maxConnections, 2000, 200_000, 1 << 20, 60_000));
        CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
        CompletableFuture<Void> burstSent = new CompletableFuture<>();
        eventLoop.execute(() -> {
            loopBlocked.complete(null);
            burstSent.join();
        });
        loopBlocked.join();
        ArrayDeque<Socket> sockets = new ArrayDeque<>();
        try {
            for (int index = 0; index < BURST_CONNECTION_COUNT; index++) {
                sockets.add(sendRequest("GET /echo/literal HTTP/1.1\r\nAuthorization: Bearer @a\r\n\r\n"));
            }
            sockets.add(sendRequest("PUT /count HTTP/1.0\r\nauthorization: Bearer @b\r\ncontent-length: 1500\r\n\r\n"
                    + "x".repeat(1500)));
            burstSent.complete(null);
            return readText(sockets.getLast());
        } finally {
            burstSent.complete(null);
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void pathAndQueryMustBeUtf8() throws IOException {
        router.addRoute("GET", "/query", request -> createText(request.getQueryParameter("text")));
        startServer(LIMITS);
        for (String prefix : List.of("PUT /echo/", "GET /query?text=")) {
            for (String invalidText : List.of("%ff", "%c3", "%ed%a0%80", "%c0%af", "%ef%bf%bd%fe")) {
                assertThat(exchangeMessages(prefix + invalidText + " HTTP/1.0\r\n\r\n"))
                        .contains(" 400 ", "M_INVALID_PARAM");
            }
            assertThat(exchangeMessages(prefix + "%c3%a9é%ef%bf%bd HTTP/1.0\r\n\r\n")
                            .getBytes(StandardCharsets.ISO_8859_1))
                    .endsWith("\néé\uFFFD".getBytes(UTF_8));
        }
    }

    @Test
    void streamIsNotChunkedForHttp10AndIsRefusedAboveTheBufferLimit() throws Exception {
        router.addRoute("GET", "/stream", _ -> {
            ArrayDeque<byte[]> chunks = new ArrayDeque<>(List.of("one".getBytes(UTF_8), "two".getBytes(UTF_8)));
            return Response.fromChunks("text/plain", chunks::poll);
        });
        startServer(LIMITS);
        assertThat(exchangeMessages("GET /stream HTTP/1.0\r\n\r\n"))
                .endsWith("\r\n\r\nonetwo")
                .doesNotContain("chunked");
        try (Socket _ = sendRequest("GET /bytes?count=" + LARGE_BODY_BYTES + " HTTP/1.1\r\nuser: @a\r\n\r\n")) {
            waitUntil(() -> server.responsePool.getUsedAmount() > 0);
            assertThat(exchangeMessages("GET /stream HTTP/1.0\r\nuser: @a\r\n\r\n"))
                    .contains(" 429 ");
        }
    }

    @Test
    @Tag("slow")
    @Tag("uncontended") // Filling the kernel's send buffer with key updates takes 15 s of CPU time.
    void tlsServesALargeResponseButClosesOnUnreadKeyUpdates() throws Exception {
        startTlsServer(LIMITS);
        SSLContext client = SSLContext.getInstance("TLSv1.3");
        client.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        try (Socket socket = client.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            socket.getOutputStream()
                    .write(("GET /bytes?count=" + LARGE_BODY_BYTES + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(LARGE_BODY_BYTES);
        }
        try (SSLSocket socket = (SSLSocket) client.getSocketFactory().createSocket()) {
            socket.setReceiveBufferSize(4096);
            socket.connect(address);
            socket.startHandshake();
            // After the handshake, each call sends a key update that requests another in reply.
            assertThatThrownBy(() -> {
                        for (int count = 0; count < 500_000; count++) {
                            socket.startHandshake();
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void tlsHandshakeBehindBurstKeepsItsFirstBytes() throws Exception {
        startTlsServer(HttpLimits.DEFAULT);
        SSLContext client = SSLContext.getInstance("TLSv1.3");
        client.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        var _ = eventLoop.submit(() -> {
            Thread.sleep(500);
            return null;
        });
        for (int index = 0; index < 20; index++) {
            sendRequest("x").close();
        }
        try (Socket socket = client.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write("GET /echo/literal HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            assertThat(readText(socket)).endsWith("literal");
        }
    }

    @Test
    void incompleteTlsRecordsCountTowardTheLimit() throws Exception {
        startTlsServer(new HttpLimits(4, 1000, 6000, 1000, 60_000));
        String recordHeader = new String(HexFormat.of().parseHex("1603034000"), UTF_8);
        try (Socket larger = sendRequest(recordHeader + "x".repeat(8000))) {
            waitUntil(() -> server.requestPool.getUsedAmount() >= 5900);
            try (Socket _ = sendRequest(recordHeader + "x".repeat(3000))) {
                assertThat(larger.getInputStream().read()).isEqualTo(-1);
                assertThat(eventLoop.submit(server::getConnectionCount).get()).isEqualTo(1);
            }
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void fragmentsOfATlsHandshakeCountTowardTheLimit() throws Exception {
        startTlsServer(new HttpLimits(4, 1000, 6000, 1000, 60_000));
        // A complete record of 4,096 bytes, which starts a ClientHello of 28,672 bytes.
        String recordHeader = new String(HexFormat.of().parseHex("1603031000"), UTF_8);
        String firstRecord = recordHeader + new String(HexFormat.of().parseHex("01007000"), UTF_8) + "x".repeat(4092);
        try (Socket larger = sendRequest(firstRecord + recordHeader + "x".repeat(3000))) {
            waitUntil(() -> server.requestPool.getUsedAmount() >= 5000);
            try (Socket _ = sendRequest(firstRecord)) {
                assertThat(larger.getInputStream().read()).isEqualTo(-1);
            }
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    @Test
    void largeTlsHandshakeStaysChargedAfterARequest() throws Exception {
        startTlsServer(LIMITS);
        SSLContext client = SSLContext.getInstance("TLSv1.3");
        client.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        try (SSLSocket socket =
                (SSLSocket) client.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(
                    Collections.nCopies(48, "x".repeat(250)).toArray(String[]::new));
            socket.setSSLParameters(parameters);
            socket.getOutputStream().write("GET /echo/literal HTTP/1.1\r\n\r\n".getBytes(UTF_8));

            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(eventLoop.submit(server.requestPool::getUsedAmount).get())
                    .isGreaterThan(5000);
        }
        waitUntil(() -> server.requestPool.getUsedAmount() == 0);
    }

    private void startTlsServer(HttpLimits limits) throws Exception {
        SigningKey signingKey = SigningKey.generate();
        ServerCertificate issued =
                new CertificateAuthority(signingKey).issueCertificate("a.test", signingKey.getPublicKey(), 1);
        PrivateKey key =
                KeyFactory.getInstance("Ed25519").generatePrivate(new PKCS8EncodedKeySpec(signingKey.toPkcs8()));
        X509Certificate certificate = (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(issued.encoded()));
        server = new HttpServer(eventLoop, this, router, limits);
        var tls = SslContextBuilder.forServer(key, certificate).build();
        address = server.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> tls)
                .join();
    }

    private void startServer(HttpLimits limits) {
        server = new HttpServer(eventLoop, this, router, limits);
        address = server.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .join();
    }

    private Socket sendRequest(String text) throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    /** Returns everything that the server sends until it closes the connection. */
    private String exchangeMessages(String text) throws IOException {
        try (Socket socket = sendRequest(text)) {
            return readText(socket);
        }
    }

    private void waitUntil(BooleanSupplier condition) throws Exception {
        while (!eventLoop.submit(condition::getAsBoolean).get()) {
            Thread.sleep(5);
        }
    }

    private static String readText(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    private static Response createText(String text) {
        return Response.fromBytes("text/plain", text.getBytes(UTF_8));
    }
}

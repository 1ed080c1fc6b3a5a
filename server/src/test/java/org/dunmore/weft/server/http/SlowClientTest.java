package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeout of a connection ends it only after that long without a transferred byte. */
@Timeout(60)
class SlowClientTest implements CommitGate {
    private static final int TIMEOUT_MILLIS = 500;
    private static final int STEP_MILLIS = 25;
    private static final int STEP_COUNT = 3 * TIMEOUT_MILLIS / STEP_MILLIS;
    private static final int STEP_BYTES = 16 << 10;

    /** More than the kernel buffers. */
    private static final int BODY_BYTES = 16 << 20;

    private final EventLoop eventLoop = Sockets.createEventLoop();
    private final Router router = new Router()
            .addRoute("PUT", "/echo", request -> Response.fromBytes("text/plain", request.getBody()))
            .addRoute("GET", "/bytes", _ -> Response.fromBytes("text/plain", new byte[BODY_BYTES]));
    private final HttpServer server =
            new HttpServer(eventLoop, this, router, new HttpLimits(4, 1000, 10_000, BODY_BYTES, TIMEOUT_MILLIS));
    private final InetSocketAddress address = server.bindListener(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
            .join();

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isStorageAvailable() {
        return true;
    }

    @AfterEach
    void stopServer() {
        Sockets.stopEventLoop(eventLoop);
    }

    @Test
    void slowHeadAndBodyOutlastTheTimeout() throws Exception {
        String body = "b".repeat(STEP_COUNT / 2);
        try (Socket socket = openSocket("")) {
            for (byte value : ("PUT /echo HTTP/1.0\r\ncontent-length: " + body.length() + "\r\n\r\n" + body)
                    .getBytes(ISO_8859_1)) {
                socket.getOutputStream().write(value);
                Thread.sleep(STEP_MILLIS);
            }

            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .endsWith(body);
        }
    }

    @Test
    void slowlyReadResponseOutlastsTheTimeout() throws Exception {
        try (Socket socket = openSocket("GET /bytes HTTP/1.0\r\n\r\n")) {
            for (int step = 0; step < STEP_COUNT; step++) {
                socket.getInputStream().skipNBytes(STEP_BYTES);
                Thread.sleep(STEP_MILLIS);
            }

            assertThat(socket.getInputStream().readAllBytes().length)
                    .isGreaterThan(BODY_BYTES - STEP_COUNT * STEP_BYTES);
        }
    }

    @Test
    void unreadResponseIsClosed() throws Exception {
        try (Socket socket = openSocket("GET /bytes HTTP/1.0\r\n\r\n")) {
            socket.getInputStream().skipNBytes(1);
            while (eventLoop.submit(server::getConnectionCount).get() > 0) {
                Thread.sleep(STEP_MILLIS);
            }

            assertThat(socket.getInputStream().readAllBytes().length).isLessThan(BODY_BYTES);
        }
    }

    private Socket openSocket(String request) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(STEP_BYTES);
        socket.setTcpNoDelay(true);
        socket.connect(address);
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return socket;
    }
}

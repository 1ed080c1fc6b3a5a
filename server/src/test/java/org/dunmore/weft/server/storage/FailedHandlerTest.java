package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.http.HttpLimits;
import org.dunmore.weft.server.http.HttpServer;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.transport.Sockets;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a handler that writes and then throws an unexpected exception makes the server reload. */
class FailedHandlerTest implements GroupCommitter.Listener {
    private static final byte[] KEY = Table.COUNTERS.createKey(1);

    @TempDir
    Path directory;

    private volatile boolean aborted;

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
    void handlerFails(boolean writes, boolean unexpected, boolean expectsAbort) throws IOException {
        EventLoop eventLoop = Sockets.createEventLoop();
        try (Database database = new Database(directory)) {
            try (GroupCommitter committer = new GroupCommitter(database, eventLoop, this)) {
                Router router = new Router().addRoute("GET", "/", _ -> {
                    if (writes) {
                        committer.getStore().put(KEY, new byte[1]);
                    }
                    throw unexpected
                            ? new IllegalStateException("injected")
                            : MatrixException.createNotFoundError("expected");
                });
                try {
                    HttpServer server = new HttpServer(eventLoop, committer, router, HttpLimits.DEFAULT);
                    if (expectsAbort) {
                        assertThatIOException().isThrownBy(() -> requestStatus(server));
                    } else {
                        assertThat(requestStatus(server)).isEqualTo(unexpected ? 500 : 404);
                    }
                } finally {
                    Sockets.stopEventLoop(eventLoop);
                }
            }
            assertThat(aborted).isEqualTo(expectsAbort);
            assertThat(database.get(KEY) != null).isEqualTo(writes && !expectsAbort);
        }
    }

    private static int requestStatus(HttpServer server) throws IOException {
        int port = server.bindListener(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), null)
                .join()
                .getPort();
        return ((HttpURLConnection)
                        URI.create("http://127.0.0.1:" + port + "/").toURL().openConnection(Proxy.NO_PROXY))
                .getResponseCode();
    }

    @Override
    public void onWritten() {}

    @Override
    public void onAvailabilityChanged(boolean available) {}

    @Override
    public void onFailed(RuntimeException cause) {
        aborted = true;
    }
}

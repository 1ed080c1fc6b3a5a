package org.dunmore.weft.server;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.http.HttpLimits;
import org.dunmore.weft.server.http.HttpServer;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.Sockets;

/** Answers every client and admin request with status 503 while the server has no {@link ServerInstance}. */
final class OutageResponder implements AutoCloseable, CommitGate {
    private final EventLoop eventLoop = Sockets.createEventLoop();

    OutageResponder(ServerSetup setup, ListenAddresses addresses) {
        Router router = new Router();
        // The router has no routes, so every request reaches the mapper.
        router.setExceptionMapper(_ -> new MatrixException(
                503, "M_UNKNOWN", "the server is recovering from a full disk or another failure; retry later"));
        // A failure to bind is reported by the next instance, which binds the same addresses.
        var _ = new HttpServer(eventLoop, this, router, HttpLimits.DEFAULT)
                .bindListener(addresses.client(), setup.clientTls());
        var _ = new HttpServer(eventLoop, this, router, HttpLimits.DEFAULT).bindListener(addresses.admin(), null);
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isStorageAvailable() {
        return false;
    }

    @Override
    public void close() {
        Sockets.stopEventLoop(eventLoop);
    }
}

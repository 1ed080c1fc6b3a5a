package org.dunmore.weft.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.StorageException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running server. After a storage failure or an internal error, the state in the heap may differ from the disk.
 * The server then discards its {@link ServerInstance} and builds a new one, exactly as a restart would.
 */
public final class Server implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final int REBUILD_DELAY_SECONDS = 2;

    private final ServerSetup setup;
    private final ProtocolDecorator decorator;
    private final Thread supervisor = new Thread(this::superviseInstances, "weft-supervisor");
    private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();
    private final CompletableFuture<Void> terminated = new CompletableFuture<>();
    private volatile ListenAddresses addresses;

    /** Null during a reload, so that the heap need not hold two instances. */
    private volatile @Nullable ServerInstance instance;

    private Server(ServerSetup setup, ProtocolDecorator decorator) {
        this.decorator = decorator;
        this.setup = setup;
        instance = openFirstInstance(setup, decorator);
        addresses = instance.getAddresses();
    }

    /** Damage that the loading of the rooms has found is repaired by the next opening. */
    private static ServerInstance openFirstInstance(ServerSetup setup, ProtocolDecorator decorator) {
        try {
            return ServerInstance.openInstance(setup, decorator);
        } catch (StorageException e) {
            if (!e.isDamage()) {
                throw e;
            }
            return ServerInstance.openInstance(setup, decorator);
        }
    }

    /** Returns when the server serves. Throws {@link ConfigException} or {@link StorageException}. */
    public static Server start(ServerConfig config, TimeSource time) {
        return start(config, time, (node, _) -> node);
    }

    public static Server start(ServerConfig config, TimeSource time, ProtocolDecorator decorator) {
        if (Files.notExists(config.admin().tokenFile())) {
            config.admin().createToken();
            LOG.warn(
                    "admin.token_file {} was missing, and now has a new token",
                    config.admin().tokenFile());
        }
        Server server = new Server(ServerSetup.load(config, time), decorator);
        server.supervisor.start();
        return server;
    }

    /** Serves until the JVM shuts down, such as on SIGTERM. Throws if the server cannot continue. */
    public void runUntilShutdown() {
        HeapGrowthLimiter.startThread(this::isCatchingUp);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        try {
            StartupPages.releasePages();
        } catch (IOException e) {
            LOG.warn("The file pages that the start has read stay resident", e);
        }
        terminated.join();
    }

    /** Returns the bound addresses, which differ from the configured ones where the port is 0. */
    public ListenAddresses getAddresses() {
        return addresses;
    }

    /** Closes all connections and makes all writes durable. */
    @Override
    public void close() {
        stopRequested.complete(null);
        terminated.exceptionally(_ -> null).join();
    }

    private boolean isCatchingUp() {
        ServerInstance current = instance;
        return current != null && current.isCatchingUp();
    }

    private void superviseInstances() {
        try {
            CompletableFuture<RuntimeException> failure;
            do {
                failure = requireNonNull(instance).getFailure();
                CompletableFuture.anyOf(stopRequested, failure).join();
                requireNonNull(instance).close();
                instance = null;
            } while (!stopRequested.isDone() && rebuildInstance(failure.join()));
            LOG.info("stopped");
            terminated.complete(null);
        } catch (RuntimeException | Error e) {
            terminated.completeExceptionally(e);
        }
    }

    /** Retries until the disk works and the ports are free. Returns false if the server was stopped first. */
    private boolean rebuildInstance(RuntimeException failure) {
        RuntimeException cause = failure;
        LOG.error("closed all connections; reloading from data_directory until that succeeds", cause);
        while (true) {
            try {
                if (awaitStopRequest()) {
                    return false;
                }
                instance = ServerInstance.openInstance(setup, decorator);
                addresses = instance.getAddresses();
                return true;
            } catch (RuntimeException e) {
                if (!Objects.equals(e.getMessage(), cause.getMessage())) {
                    LOG.error("the reload failed: {}", e.getMessage(), e instanceof StorageException ? null : e);
                }
                cause = e;
            }
        }
    }

    /** Answers requests with 503 for the rebuild delay, which also passes if the responder cannot start. */
    private boolean awaitStopRequest() {
        CompletableFuture<Boolean> isStopped =
                stopRequested.thenApply(_ -> true).completeOnTimeout(false, REBUILD_DELAY_SECONDS, TimeUnit.SECONDS);
        try (var _ = new OutageResponder(setup, addresses)) {
            return isStopped.join();
        } catch (RuntimeException e) {
            LOG.debug("cannot answer requests during the reload", e);
            return isStopped.join();
        }
    }
}

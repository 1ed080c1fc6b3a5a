package org.dunmore.weft.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.StoreRepair;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.runtime.DiskState;
import org.dunmore.weft.server.admin.AdminApi;
import org.dunmore.weft.server.admin.AdminContext;
import org.dunmore.weft.server.admin.DiskBudget;
import org.dunmore.weft.server.client.ClientApi;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.FirstStartFile;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.RecoveryKeyFile;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.http.HttpLimits;
import org.dunmore.weft.server.http.HttpServer;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.media.MediaApi;
import org.dunmore.weft.server.storage.DataOwner;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.DiskRepair;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.storage.SpaceLevel;
import org.dunmore.weft.server.storage.StorageException;
import org.dunmore.weft.server.transport.EmbeddedTlsSession;
import org.dunmore.weft.server.transport.FederationTls;
import org.dunmore.weft.server.transport.LinkRates;
import org.dunmore.weft.server.transport.LoadSampler;
import org.dunmore.weft.server.transport.PollInterval;
import org.dunmore.weft.server.transport.PollingGateway;
import org.dunmore.weft.server.transport.ProtocolDriver;
import org.dunmore.weft.server.transport.Sockets;
import org.dunmore.weft.server.transport.TcpOptions;
import org.dunmore.weft.server.transport.WorkerPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the database, the federation protocol and the HTTP APIs to one event loop. */
final class ServerInstance implements GroupCommitter.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    private final ServerSetup setup;
    private final ProtocolDecorator decorator;
    private final Database database;
    private final PollInterval pollInterval = new PollInterval();
    private final EventLoop eventLoop;
    private final GroupCommitter committer;
    private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    private DiskState diskState = new DiskState();
    private @Nullable ProtocolDriver driver;
    private @Nullable MediaApi mediaApi;
    private @Nullable ListenAddresses addresses;
    private volatile boolean catchingUp;

    private ServerInstance(ServerSetup setup, ProtocolDecorator decorator) {
        this.decorator = decorator;
        this.setup = setup;
        eventLoop = Sockets.createEventLoop(pollInterval);
        try {
            database = DiskRepair.openDatabase(setup.config().dataDirectory(), setup.identity());
        } catch (RuntimeException e) {
            Sockets.stopEventLoop(eventLoop);
            throw e;
        }
        committer = new GroupCommitter(database, eventLoop, this);
    }

    /** Loads the state from the data directory and starts to listen. */
    static ServerInstance openInstance(ServerSetup setup, ProtocolDecorator decorator) {
        ServerInstance instance = new ServerInstance(setup, decorator);
        try {
            Components components = CompletableFuture.supplyAsync(instance::loadComponents, instance.eventLoop)
                    .join();
            instance.finishFirstStart();
            instance.startListeners(components);
            var _ = instance.database.startScrubbing().thenAccept(instance::onFailed);
            return instance;
        } catch (RuntimeException e) {
            instance.close();
            throw e instanceof CompletionException && e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    ListenAddresses getAddresses() {
        return requireNonNull(addresses);
    }

    /** Returns whether a large gap was arriving at the last sample of the load. Any thread may call it. */
    boolean isCatchingUp() {
        return catchingUp;
    }

    /** Completes with the cause when this instance has stopped committing and must be replaced. */
    CompletableFuture<RuntimeException> getFailure() {
        return failure;
    }

    @Override
    public void onWritten() {
        if (driver != null) {
            driver.requestPoll();
        }
    }

    @Override
    public void onBacklogReduced() {
        onWritten();
    }

    @Override
    public void onAvailabilityChanged(boolean available) {
        SpaceLevel level = committer.getSpaceLevel();
        if (level == SpaceLevel.AMPLE) {
            LOG.info("data_directory has free space again; accepting messages");
        } else {
            SpaceLevel lostLevel = available ? SpaceLevel.AMPLE : SpaceLevel.RESERVED;
            LOG.error(
                    "data_directory is short of space; refusing {} until {} MiB are free",
                    available ? "other servers' events" : "messages",
                    lostLevel.getResumeBytes() >> 20);
        }
        diskState.setSpace(level != SpaceLevel.AMPLE, committer.permitsCleanup());
        if (driver != null) {
            driver.setStorageAvailable(available);
        }
    }

    @Override
    public void onFailed(RuntimeException cause) {
        failure.complete(cause);
    }

    @Override
    public void close() {
        Sockets.stopEventLoop(eventLoop);
        if (mediaApi != null) {
            mediaApi.close();
        }
        try (database) {
            committer.close();
        } catch (StorageException e) {
            LOG.warn("dropped writes that were never confirmed: {}", e.getMessage());
        }
    }

    /** Runs on the event loop, as one task. */
    private Components loadComponents() {
        try {
            return createComponents();
        } catch (RuntimeException e) {
            committer.abortCommits(e);
            throw e;
        }
    }

    /** Returns an eighth of the database's free space or budget (docs/reference/server-log.md#quotas). */
    private long computeLogPoolBytes() {
        long budgetBytes = setup.config().storage().budgetBytes();
        return Math.clamp(computeSpareBytes(), 0, budgetBytes > 0 ? budgetBytes : Long.MAX_VALUE) / 8;
    }

    private long computeSpareBytes() {
        return database.getFreeBytes() - GroupCommitter.RESUME_BYTES;
    }

    private Components createComponents() {
        ServerConfig config = setup.config();
        ServerConfig.Federation federation = config.federation();
        config.storage().requireOtherArchives(setup.identity().certificate().name());
        detectEmptyDirectory();
        DataOwner.claimStore(
                committer.getStore(), setup.identity().certificate().name(), setup.trustRoot());
        StoreRepair.repairOnce(committer.getStore(), setup.identity());
        Node node = new Node(
                setup.identity(),
                setup.trustRoot(),
                new NodeSettings(federation.addresses(), federation.site(), federation.metered(), federation.seeds()),
                committer.getStore(),
                setup.time(),
                new SplittableRandom(new SecureRandom().nextLong()));
        node.getRooms().setCoroutineFactory(ThreadCoroutine::new);
        node.setWorkerCount(() -> pollInterval.isStarved() ? 0 : WorkerPool.THREAD_COUNT);
        if (database.wasCopied()) {
            node.getRecovery().suspectLoss();
            node.getReplicatedStore().clearLatestImport();
        }
        node.getRelays().setTrunksEnabled(federation.trunks() && TcpOptions.isBbrAvailable());
        FederationTls tls = new FederationTls(setup.identity(), setup.trustRoot());
        ProtocolDriver newDriver = new ProtocolDriver(
                node.getRelays()
                        .addTunnels(
                                node.addBatching(decorator.decorateNode(node, setup)),
                                (client, _, listener) -> new EmbeddedTlsSession(tls, client, listener)),
                eventLoop,
                tls,
                federation.listen().getAddress(),
                Stream.concat(federation.addresses().stream(), federation.seeds().stream())
                        .toList(),
                new LinkRates(federation.uplinkMegabits(), federation.downlinkMegabits()),
                committer.getStore(),
                committer,
                committer::abortCommits);
        driver = newDriver;
        node.setPacketRoundTrips(newDriver::measureRoundTripMillis);
        newDriver.requestPoll();
        new LoadSampler(eventLoop, pollInterval, () -> sampleCatchUp(node), node::isBatching, () -> {
                    node.setSendIntervalMillis(pollInterval.getSendIntervalMillis());
                    node.setPollDelayMillis(pollInterval.getPeerDelayMillis());
                })
                .startSampling();
        new CacheSweeper(eventLoop, node.getRooms().getCacheBudget()).startSweeping();
        diskState = node.getDiskState();
        diskState.setBacklogCheck(committer::hasBacklog);
        if (committer.getSpaceLevel() != SpaceLevel.AMPLE) {
            onAvailabilityChanged(committer.isStorageAvailable());
        }
        ServerContext context = new ServerContext(
                config,
                setup.identity().certificate().name(),
                eventLoop,
                pollInterval,
                node.getReplicatedStore(),
                node.getRooms(),
                PollingGateway.wrapGateway(node, newDriver),
                setup.time(),
                committer);
        ClientApi clientApi = new ClientApi(context);
        mediaApi = new MediaApi(
                context, node, clientApi::getView, clientApi::createMediaReader, newDriver, database::reportDamage);
        mediaApi.addRoutes(clientApi.getSessionRouter());
        HttpServer clientServer = new HttpServer(eventLoop, committer, clientApi.getRouter(), HttpLimits.DEFAULT);
        Router adminRouter = AdminApi.createRouter(new AdminContext(
                setup,
                context,
                node,
                database,
                committer,
                newDriver.getCounters(),
                clientApi,
                mediaApi,
                clientServer,
                node.startEraser(clientApi::getView, federation.erasureQuarantine()),
                new DiskBudget(
                        context, database, node.startArchives(config.storage().archives(), newDriver::requestPoll))));
        node.getDirectory().addRevocationListener(clientApi.getUpgrades()::handleRevocation);
        node.setForgottenCheck(clientApi.getRoomUsage().memberships()::isForgotten);
        node.startDeletingRooms(clientApi.getRoomUsage()::isUnused);
        node.getLogHost().setPoolSize(this::computeLogPoolBytes);
        // Unlike a copy for a peer, a history may take the mirror's space.
        node.getJoinFetcher()
                .setSpareBytes(() -> database.measureAvailableBytes()
                        - (GroupCommitter.RESUME_BYTES - GroupCommitter.RESERVE_BYTES));
        node.getLogHost().setSpareBytes(this::computeSpareBytes);
        node.getMailbox().setSpareBytes(this::computeSpareBytes);
        node.getServerLog().getUploadBudget().setSpareBytes(this::computeSpareBytes);
        node.getServerLog().setRecoveryKey(RecoveryKeyFile.fromConfig(config).readPublicKey());
        node.getServerLog().startReplication();
        return new Components(
                newDriver, clientServer, new HttpServer(eventLoop, committer, adminRouter, HttpLimits.DEFAULT));
    }

    /** Stores a data loss unless this is the server's first start. A loss that the opening of the database has stored stays. */
    private void detectEmptyDirectory() {
        KeyValueStore store = committer.getStore();
        if (!DataOwner.isClaimed(store)
                && DataLoss.readFrom(store) == null
                && !getFirstStartFile().isNewServer(setup.identity().certificate())) {
            new DataLoss(DataLoss.Cause.EMPTY_DIRECTORY, setup.time().getWallMillis()).writeTo(store);
        }
    }

    /** The owner is durable before the file is deleted, so that a crash in a first start is no data loss. */
    private void finishFirstStart() {
        if (Files.exists(getFirstStartFile().file())) {
            CompletableFuture.completedFuture(null)
                    .thenComposeAsync(_ -> committer.awaitDurable(), eventLoop)
                    .join();
            getFirstStartFile().deleteFile();
        }
    }

    private FirstStartFile getFirstStartFile() {
        return FirstStartFile.fromKeyFile(setup.config().keyFile());
    }

    private boolean sampleCatchUp(Node node) {
        catchingUp = node.getCatchUpState() != RoomGateway.CatchUpState.NONE;
        if (catchingUp) {
            database.deferCompaction();
        }
        return catchingUp;
    }

    /** Binds the client API last: a server that answers clients has all its listeners. */
    private void startListeners(Components components) {
        ServerConfig config = setup.config();
        InetSocketAddress federation = config.federation().listen();
        InetSocketAddress admin = config.admin().listen();
        InetSocketAddress client = config.client().listen();
        InetSocketAddress boundFederation = awaitBinding(
                "federation.listen",
                federation,
                Sockets.openFederationListener(eventLoop, federation, components.driver()));
        InetSocketAddress boundAdmin =
                awaitBinding("admin.listen", admin, components.adminServer().bindListener(admin, null));
        InetSocketAddress boundClient = awaitBinding(
                "client.listen", client, components.clientServer().bindListener(client, setup.clientTls()));
        addresses = new ListenAddresses(boundFederation, boundClient, boundAdmin);
        LOG.info(
                "serving as {}: federation on {}, clients on {}, admin API on {}",
                setup.identity().certificate().name(),
                HostAndPort.format(boundFederation),
                HostAndPort.format(boundClient),
                HostAndPort.format(boundAdmin));
    }

    private static InetSocketAddress awaitBinding(
            String settingName, InetSocketAddress address, CompletableFuture<InetSocketAddress> binding) {
        try {
            return binding.join();
        } catch (CompletionException e) {
            String reason = requireNonNull(e.getCause()).getMessage();
            throw new ConfigException(
                    settingName + ": cannot listen on " + HostAndPort.format(address) + ": " + reason, e);
        }
    }

    private record Components(ProtocolDriver driver, HttpServer clientServer, HttpServer adminServer) {}
}

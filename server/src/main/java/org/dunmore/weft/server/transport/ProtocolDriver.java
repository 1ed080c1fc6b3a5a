package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Protocol} to sockets, timers and the disk. Use it on the event loop only. */
public final class ProtocolDriver {
    private static final Logger LOG = LoggerFactory.getLogger(ProtocolDriver.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Protocol protocol;
    private final EventLoop eventLoop;
    private final FederationTls tls;
    private final InetAddress localAddress;
    private final LinkRates rates;
    private final CommitGate commitGate;
    private final Consumer<RuntimeException> failureHandler;
    private final PollScheduler scheduler;
    private final PendingHandshakes pendingHandshakes;
    private final DialFilter dialFilter;
    private final SegmentLimits segmentLimits = new SegmentLimits(Sockets::getNowMicros);
    private final PeerConnection.Listener connectionListener = new ConnectionListener();
    private final Long2ObjectOpenHashMap<PeerConnection> connections = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<SocketDial> dials = new Long2ObjectOpenHashMap<>();
    /** Can name a connection more than once. */
    private final List<PeerConnection> unflushedConnections = new ArrayList<>();

    private final TransportCounters counters = new TransportCounters();
    private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;
    private boolean failed;

    /**
     * Creates a driver that is idle until {@link #requestPoll} or {@link #acceptChannel}.
     *
     * @param localAddress the source address of outbound connections, unless it is the wildcard address
     * @param configuredAddresses this server's own addresses and its seeds, for {@link DialFilter}
     * @param store holds the {@link KnownAddresses}
     * @param failureHandler receives the first exception from {@code protocol}, which is never called again
     */
    public ProtocolDriver(
            Protocol protocol,
            EventLoop eventLoop,
            FederationTls tls,
            InetAddress localAddress,
            List<String> configuredAddresses,
            LinkRates rates,
            KeyValueStore store,
            CommitGate commitGate,
            Consumer<RuntimeException> failureHandler) {
        this.protocol = protocol;
        this.eventLoop = eventLoop;
        this.tls = tls;
        this.localAddress = localAddress;
        this.rates = rates;
        this.commitGate = commitGate;
        this.failureHandler = failureHandler;
        dialFilter = new DialFilter(
                new AddressResolver(InetAddress::getAllByName, new KnownAddresses(store, this::scheduleWrite)),
                configuredAddresses);
        scheduler = new PollScheduler(eventLoop, this::pollProtocol);
        pendingHandshakes = new PendingHandshakes(eventLoop);
    }

    /** Polls the protocol after the current task. */
    public void requestPoll() {
        scheduler.requestPoll();
    }

    public void acceptChannel(Channel channel) {
        TcpOptions.configureSocket(channel);
        pendingHandshakes.addConnection(
                new PeerConnection(channel, tls, rates, segmentLimits, false, connectionListener));
    }

    public void setStorageAvailable(boolean available) {
        deliverInput(() -> protocol.setStorageAvailable(available));
    }

    /** Returns the smoothed round trip of a connection's packets, or -1 if it has no socket. */
    public int measureRoundTripMillis(long connectionId) {
        PeerConnection connection = connections.get(connectionId);
        return connection == null ? -1 : connection.measureRoundTripMillis();
    }

    public TransportCounters getCounters() {
        return counters;
    }

    private void deliverInput(Runnable input) {
        if (failed || eventLoop.isShuttingDown()) {
            return;
        }
        try {
            input.run();
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        }
        requestPoll();
    }

    /** Thread-safe. Drops {@code write} while the disk is nearly full. */
    private void scheduleWrite(Runnable write) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> deliverInput(commitGate.isStorageAvailable() ? write : () -> {}));
        }
    }

    private long pollProtocol() {
        if (failed) {
            return Long.MAX_VALUE;
        }
        try {
            long delayMillis = protocol.poll();
            for (Effect effect : protocol.drainEffects()) {
                performEffect(effect);
            }
            unflushedConnections.forEach(PeerConnection::flushFrames);
            unflushedConnections.clear();
            return delayMillis;
        } catch (RuntimeException | Error e) {
            reportFailure(e);
            return Long.MAX_VALUE;
        }
    }

    private void reportFailure(Throwable cause) {
        failed = true;
        failureHandler.accept(new IllegalStateException("internal error in the federation protocol", cause));
    }

    private void performEffect(Effect effect) {
        switch (effect) {
            case Effect.Dial(long id, String address) -> dialAddress(id, address);
            case Effect.Secure(long id) -> applyToConnection(id, PeerConnection::startTls);
            case Effect.Send(long id, byte[] frame) ->
                applyToConnection(id, connection -> {
                    connection.writeFrame(frame);
                    unflushedConnections.add(connection);
                });
            case Effect.GrantBytes(long id, int byteCount) ->
                applyToConnection(id, connection -> connection.recordGrant(byteCount));
            case Effect.SetReading(long id, boolean enabled) ->
                applyToConnection(
                        id, connection -> connection.getChannel().config().setAutoRead(enabled));
            case Effect.RefuseInput(long id) ->
                applyToConnection(id, connection -> TcpOptions.closeReceiveWindow(connection.getChannel()));
            case Effect.Close(long id) -> closeConnection(id);
            case Effect.Sync(long token) -> {
                var _ = commitGate.awaitDurable().thenRun(() -> deliverInput(() -> protocol.onSynced(token)));
            }
            case Effect.Compute(Runnable task, Runnable completion) -> {
                CompletableFuture<Void> result = CompletableFuture.runAsync(task, WorkerPool.EXECUTOR);
                var _ = result.whenCompleteAsync(
                        (_, _) -> deliverInput(() -> {
                            result.join();
                            completion.run();
                        }),
                        eventLoop);
            }
        }
    }

    /** Does nothing for a connection that has closed since the protocol emitted the effect. */
    private void applyToConnection(long id, Consumer<PeerConnection> action) {
        PeerConnection connection = connections.get(id);
        if (connection != null) {
            action.accept(connection);
        }
    }

    private void closeConnection(long id) {
        SocketDial dial = dials.remove(id);
        if (dial != null) {
            dial.result.cancel(false);
        }
        applyToConnection(id, PeerConnection::abortConnection);
        connections.remove(id);
    }

    private void dialAddress(long id, String address) {
        counters.dialCount++;
        SocketDial dial = new SocketDial(eventLoop, localAddress, segmentLimits);
        dials.put(id, dial);
        var _ = dial.result.whenComplete((channel, failure) -> {
            if (dials.remove(id) == null) {
                return;
            }
            if (failure instanceof ChannelException) {
                logWarning("cannot create a socket for " + address, failure);
            } else if (failure != null && failure.getCause() instanceof DialFilter.RefusedAddressException refusal) {
                logWarning("not dialing " + address, refusal);
            }
            deliverInput(failure == null ? () -> addDialedConnection(id, channel) : () -> protocol.onClosed(id));
        });
        var _ = dialFilter
                .resolveAddress(address)
                .thenAcceptAsync(dial::connectSockets, eventLoop)
                .exceptionallyAsync(
                        failure -> {
                            dial.result.completeExceptionally(failure);
                            return null;
                        },
                        eventLoop);
    }

    private void addDialedConnection(long id, Channel channel) {
        PeerConnection connection = new PeerConnection(channel, tls, rates, segmentLimits, true, connectionListener);
        connection.setId(id);
        connections.put(id, connection);
        protocol.onDialed(id, TcpOptions.getRoundTripMillis(channel));
    }

    /** Logs at most one warning an interval, because anybody on the network can cause them. */
    private void logWarning(String message, Throwable cause) {
        if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
            lastWarningNanos = System.nanoTime();
            LOG.warn("{}: {}", message, String.valueOf(cause.getMessage()).replaceAll("\\p{Cntrl}", "?"));
        }
    }

    private final class ConnectionListener implements PeerConnection.Listener {
        @Override
        public boolean admitHandshake(PeerConnection connection) {
            return pendingHandshakes.admitStart(connection);
        }

        @Override
        public void onSecured(PeerConnection connection, ServerCertificate peer, int roundTripMillis) {
            counters.handshakeCount++;
            counters.otherWireFormats.remove(peer.name());
            if (connection.isOutbound()) {
                deliverInput(() -> protocol.onSecured(connection.getId(), peer));
            } else {
                pendingHandshakes.removeConnection(connection);
                deliverInput(() -> {
                    connection.setId(protocol.onAccepted(peer, roundTripMillis, connection.getTlsAgeMillis()));
                    connections.put(connection.getId(), connection);
                });
            }
        }

        @Override
        public void onFrame(PeerConnection connection, byte[] frame) {
            counters.receivedBytes += frame.length;
            deliverInput(() -> protocol.onFrame(connection.getId(), frame));
        }

        @Override
        public void onPartialFrame(PeerConnection connection) {
            deliverInput(() -> protocol.onPartialFrame(connection.getId()));
        }

        @Override
        public void onWritten(PeerConnection connection, int frameBytes) {
            counters.sentBytes += frameBytes;
            deliverInput(() -> protocol.onWritten(connection.getId(), frameBytes));
        }

        @Override
        public void onClosed(PeerConnection connection, @Nullable Throwable cause) {
            if (cause instanceof WireFormatException mismatch) {
                counters.failedHandshakeCount++;
                if (!mismatch.wireFormat.equals(
                        counters.otherWireFormats.put(mismatch.serverName, mismatch.wireFormat))) {
                    LOG.warn("{}", mismatch.getMessage());
                }
            } else if (cause instanceof SSLException && !connection.isSecured()) {
                counters.failedHandshakeCount++;
                logWarning("TLS handshake with " + connection.getChannel().remoteAddress() + " failed", cause);
            }
            if (connection.isOutbound() || connection.isSecured()) {
                connections.remove(connection.getId());
                deliverInput(() -> protocol.onClosed(connection.getId()));
            } else {
                pendingHandshakes.removeConnection(connection);
            }
        }
    }
}

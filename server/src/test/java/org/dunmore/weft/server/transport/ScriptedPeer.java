package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.storage.CommitGate;

/** A real driver on a loopback port, under a protocol that records its input and emits what the test gives it. */
final class ScriptedPeer implements Protocol, CommitGate, AutoCloseable {
    final BlockingQueue<String> inputs = new LinkedBlockingQueue<>();
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Void> durable = new CompletableFuture<>();
    final EventLoop eventLoop = Sockets.createEventLoop();
    final InetSocketAddress address;
    volatile long writtenBytes;
    volatile boolean partialFrameSeen;
    volatile long pollDelayMillis = Long.MAX_VALUE;

    final FederationTls tls;
    final ProtocolDriver driver;

    private List<Effect> effects = new ArrayList<>();
    private long nextInboundId = 1_000_000;

    ScriptedPeer(String name, CertificateAuthority issuer, TrustRoot trustRoot) {
        SigningKey key = SigningKey.generate();
        tls = new FederationTls(
                new ServerIdentity(issuer.issueCertificate(name, key.getPublicKey(), 1), key), trustRoot);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        driver = new ProtocolDriver(
                this,
                eventLoop,
                tls,
                loopback,
                List.of(),
                LinkRates.UNKNOWN,
                new MemoryStore(),
                this,
                cause -> inputs.add("failed " + cause));
        address = Sockets.openFederationListener(eventLoop, new InetSocketAddress(loopback, 0), driver)
                .join();
    }

    void emitEffects(Effect... newEffects) {
        eventLoop.execute(() -> {
            effects.addAll(List.of(newEffects));
            driver.requestPoll();
        });
    }

    String takeInput() throws InterruptedException {
        return inputs.poll(30, TimeUnit.SECONDS);
    }

    void connectTo(ScriptedPeer target, long id) throws InterruptedException {
        emitEffects(new Effect.Dial(id, HostAndPort.format(target.address)));
        assertThat(takeInput()).isEqualTo("dialed " + id);
        emitEffects(new Effect.Secure(id));
    }

    @Override
    public void onDialed(long connectionId, int roundTripMillis) {
        inputs.add("dialed " + connectionId);
    }

    @Override
    public void onSecured(long connectionId, ServerCertificate certificate) {
        inputs.add("secured " + certificate.name());
    }

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        inputs.add("accepted " + certificate.name());
        return nextInboundId++;
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {
        frames.add(frame);
    }

    @Override
    public void onPartialFrame(long connectionId) {
        partialFrameSeen = true;
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes.
    public void onWritten(long connectionId, int frameBytes) {
        writtenBytes += frameBytes;
    }

    @Override
    public void onClosed(long connectionId) {
        inputs.add("closed " + connectionId);
    }

    @Override
    public void onSynced(long token) {
        inputs.add("synced " + token);
    }

    @Override
    public void setStorageAvailable(boolean available) {}

    @Override
    public long poll() {
        return pollDelayMillis;
    }

    @Override
    public List<Effect> drainEffects() {
        List<Effect> drained = effects;
        effects = new ArrayList<>();
        return drained;
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        return durable;
    }

    @Override
    public boolean isStorageAvailable() {
        return true;
    }

    @Override
    public void close() {
        Sockets.stopEventLoop(eventLoop);
    }
}

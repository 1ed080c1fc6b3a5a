package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProtocolDriverTest {
    private static final long INBOUND_ID = 1_000_000;

    private final CertificateAuthority authority = new CertificateAuthority(SigningKey.generate());
    private final ScriptedPeer alpha = new ScriptedPeer("alpha", authority, authority.getTrustRoot());
    private final ScriptedPeer beta = new ScriptedPeer("beta", authority, authority.getTrustRoot());

    @AfterEach
    void stopPeers() {
        alpha.close();
        beta.close();
    }

    @Test
    void exchangesFramesOfEverySizeInOrderWhileTheReceiverAlwaysHasWork() throws Exception {
        beta.pollDelayMillis = 0;
        connectPeers();
        Random random = new Random(1);
        List<byte[]> expected = new ArrayList<>();
        for (int size : new int[] {0, 1, 16_384, Protocol.MAX_FRAME_BYTES, 7}) {
            byte[] frame = new byte[size];
            random.nextBytes(frame);
            expected.add(frame);
            alpha.emitEffects(new Effect.Send(1, frame));
            beta.emitEffects(new Effect.Send(INBOUND_ID, frame));
        }
        for (byte[] frame : expected) {
            assertThat(beta.frames.poll(30, TimeUnit.SECONDS)).isEqualTo(frame);
            assertThat(alpha.frames.poll(30, TimeUnit.SECONDS)).isEqualTo(frame);
        }
        assertThat(alpha.eventLoop.submit(() -> alpha.writtenBytes).get())
                .isEqualTo(16_392L + Protocol.MAX_FRAME_BYTES);
    }

    /** The sender's socket takes less than this frame at once, so some read ends inside it. */
    @Test
    void reportsPartOfAFrame() throws Exception {
        connectPeers();

        alpha.emitEffects(new Effect.Send(1, new byte[Protocol.MAX_FRAME_BYTES]));

        assertThat(beta.frames.poll(30, TimeUnit.SECONDS)).hasSize(Protocol.MAX_FRAME_BYTES);
        assertThat(beta.partialFrameSeen).isTrue();
    }

    @Test
    void closesTheConnectionOnAnOversizedFrame() throws Exception {
        connectPeers();
        alpha.emitEffects(new Effect.Send(1, new byte[Protocol.MAX_FRAME_BYTES + 1]));
        assertThat(beta.takeInput()).isEqualTo("closed " + INBOUND_ID);
        assertThat(beta.frames).isEmpty();
    }

    @Test
    void pausedReadingStopsTheSenderAndCloseDiscardsItsQueue() throws Exception {
        connectPeers();
        beta.emitEffects(new Effect.SetReading(INBOUND_ID, false), new Effect.Send(INBOUND_ID, new byte[1]));
        assertThat(alpha.frames.poll(30, TimeUnit.SECONDS)).hasSize(1);
        int frameCount = PeerConnection.MAX_QUEUED_BYTES / Protocol.MAX_FRAME_BYTES - 2;
        for (int index = 0; index < frameCount; index++) {
            alpha.emitEffects(new Effect.Send(1, new byte[Protocol.MAX_FRAME_BYTES]));
        }
        Thread.sleep(500);
        assertThat(beta.frames.size()).isLessThan(3);
        int maxBufferedFrameCount = frameCount / 2 + TcpOptions.INITIAL_RECEIVE_WINDOW_BYTES / Protocol.MAX_FRAME_BYTES;
        assertThat(alpha.writtenBytes).isLessThan((long) Protocol.MAX_FRAME_BYTES * maxBufferedFrameCount);
        alpha.emitEffects(new Effect.Close(1));
        beta.emitEffects(new Effect.SetReading(INBOUND_ID, true));
        assertThat(beta.takeInput()).isEqualTo("closed " + INBOUND_ID);
        assertThat(beta.frames.size()).isLessThan(maxBufferedFrameCount);
        assertThat(alpha.inputs).isEmpty();
    }

    @Test
    void refusesACertificateOfAnotherFederationInBothRoles() throws Exception {
        CertificateAuthority other = new CertificateAuthority(SigningKey.generate());
        try (ScriptedPeer outsider = new ScriptedPeer("outsider", other, authority.getTrustRoot())) {
            alpha.connectTo(outsider, 1);
            assertThat(alpha.takeInput()).isEqualTo("closed 1");
            outsider.connectTo(alpha, 2);
            assertThat(outsider.takeInput()).isEqualTo("secured alpha");
            assertThat(outsider.takeInput()).isEqualTo("closed 2");
            assertThat(alpha.inputs).isEmpty();
        }
    }

    @Test
    void namesAPeerOfAnotherWireFormat() throws Exception {
        SSLEngine engine = beta.tls.createEngine(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"weft/99"});
        engine.setSSLParameters(parameters);

        Channel channel = dialFromBeta(List.of(alpha.address));
        channel.pipeline().addLast(new SslHandler(engine));
        assertThat(channel.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();

        assertThat(alpha.eventLoop
                        .submit(() -> Map.copyOf(alpha.driver.getCounters().otherWireFormats))
                        .get())
                .isEqualTo(Map.of("beta", "weft/99"));
        assertThat(alpha.inputs).isEmpty();
    }

    @Test
    void deadAddressDoesNotHideAWorkingOne() throws Exception {
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

            Channel channel =
                    dialFromBeta(List.of((InetSocketAddress) notListening.getLocalSocketAddress(), alpha.address));

            assertThat(channel.remoteAddress()).isEqualTo(alpha.address);
        }
    }

    private Channel dialFromBeta(List<InetSocketAddress> addresses) throws Exception {
        SocketDial dial = new SocketDial(beta.eventLoop, InetAddress.getLoopbackAddress(), new SegmentLimits(() -> 0));
        beta.eventLoop.execute(() -> dial.connectSockets(addresses));
        return dial.result.get(30, TimeUnit.SECONDS);
    }

    @Test
    void reportsFailedDialsAndHidesProbesFromTheTarget() throws Exception {
        alpha.emitEffects(new Effect.Dial(1, "no port"));
        assertThat(alpha.takeInput()).isEqualTo("closed 1");
        alpha.emitEffects(new Effect.Dial(2, "localhost:" + beta.address.getPort()));
        assertThat(alpha.takeInput()).isEqualTo("dialed 2");
        beta.close();
        assertThat(alpha.takeInput()).isEqualTo("closed 2");
        assertThat(beta.inputs).isEmpty();
    }

    @Test
    void evictsTheOldestIdleSocketAndStillAcceptsAPeer() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < PendingHandshakes.MAX_COUNT_PER_ADDRESS; index++) {
            sockets.add(new Socket(beta.address.getAddress(), beta.address.getPort()));
        }
        connectPeers();
        sockets.getFirst().setSoTimeout(10_000);
        assertThatThrownBy(() -> sockets.getFirst().getInputStream().read()).isInstanceOf(SocketException.class);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void closesAConnectionWhosePeerLeavesTooMuchUnread() throws Exception {
        connectPeers();
        beta.emitEffects(new Effect.SetReading(INBOUND_ID, false), new Effect.Send(INBOUND_ID, new byte[1]));
        assertThat(alpha.frames.poll(30, TimeUnit.SECONDS)).hasSize(1);
        for (int bytes = 0; bytes < 3 * PeerConnection.MAX_QUEUED_BYTES; bytes += Protocol.MAX_FRAME_BYTES) {
            alpha.emitEffects(new Effect.Send(1, new byte[Protocol.MAX_FRAME_BYTES]));
        }
        assertThat(alpha.takeInput()).isEqualTo("closed 1");
    }

    @Test
    void limitsTheHandshakeRateOfEachAddress() throws Exception {
        PendingHandshakes pending = new PendingHandshakes(alpha.eventLoop);
        // One task, so that no sweep runs in between.
        List<Boolean> admitted = alpha.eventLoop
                .submit(() -> {
                    List<Boolean> results = new ArrayList<>();
                    for (int index = 0; index < PendingHandshakes.MAX_STARTS_PER_ADDRESS + 2; index++) {
                        String host = index <= PendingHandshakes.MAX_STARTS_PER_ADDRESS ? "127.0.0.1" : "127.0.0.2";
                        PeerConnection connection = new PeerConnection(
                                new EmbeddedChannel() {
                                    @Override
                                    protected SocketAddress remoteAddress0() {
                                        return new InetSocketAddress(host, 1);
                                    }
                                },
                                null,
                                LinkRates.UNKNOWN,
                                new SegmentLimits(() -> 0),
                                false,
                                null);
                        pending.addConnection(connection);
                        results.add(pending.admitStart(connection));
                        pending.removeConnection(connection);
                    }
                    return results;
                })
                .get();
        assertThat(admitted).containsOnlyOnce(false).endsWith(false, true);
    }

    @Test
    void answersSyncOnlyAfterTheDisk() throws Exception {
        alpha.emitEffects(new Effect.Sync(7), new Effect.Dial(1, "no port"));
        assertThat(alpha.takeInput()).isEqualTo("closed 1");
        alpha.eventLoop.execute(() -> alpha.durable.complete(null));
        assertThat(alpha.takeInput()).isEqualTo("synced 7");
    }

    private void connectPeers() throws InterruptedException {
        alpha.connectTo(beta, 1);
        assertThat(alpha.takeInput()).isEqualTo("secured beta");
        assertThat(beta.takeInput()).isEqualTo("accepted alpha");
    }
}

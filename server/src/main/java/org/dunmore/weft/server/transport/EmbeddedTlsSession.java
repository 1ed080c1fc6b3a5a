package org.dunmore.weft.server.transport;

import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.relay.TlsSession;

/** The TLS and framing of {@link PeerConnection}, run in memory for a relayed connection. */
public final class EmbeddedTlsSession implements TlsSession {
    private final TlsSession.Listener listener;
    private final TlsCodec codec;
    private final ArrayDeque<byte[]> output = new ArrayDeque<>(1);
    private boolean closed;

    public EmbeddedTlsSession(FederationTls tls, boolean client, TlsSession.Listener listener) {
        this.listener = listener;
        codec = new TlsCodec(tls, client, (records, length, _) -> output.add(Arrays.copyOf(records, length)));
        if (client) {
            try {
                codec.startHandshake();
            } catch (SSLException | CertificateException e) {
                throw new IllegalStateException("cannot create a TLS ClientHello", e);
            }
            drainOutput();
        }
    }

    @Override
    public void receiveBytes(byte[] bytes) {
        if (closed) {
            throw new MalformedDataException("the relayed bytes follow the end of TLS");
        }
        boolean wasSecured = codec.getPeer() != null;
        List<byte[]> frames;
        try {
            frames = codec.decodeFrames(ByteBuffer.wrap(bytes));
        } catch (SSLException | CertificateException | RuntimeException e) {
            close();
            throw new MalformedDataException("the relayed bytes violate or end TLS: " + e.getMessage(), e);
        }
        drainOutput();
        ServerCertificate peer = codec.getPeer();
        if (!wasSecured && peer != null) {
            listener.onSecured(peer);
        }
        for (int index = 0; index < frames.size() && !closed; index++) {
            listener.onFrame(frames.get(index));
        }
    }

    @Override
    public void sendFrames(List<byte[]> frames) {
        try {
            codec.encodeFrames(closed ? List.of() : frames);
        } catch (SSLException e) {
            close();
        }
        drainOutput();
    }

    @Override
    public void close() {
        closed = true;
        output.clear();
    }

    private void drainOutput() {
        while (!output.isEmpty()) {
            listener.onOutput(output.remove());
        }
    }
}

package org.dunmore.weft.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.relay.TlsSession;
import org.junit.jupiter.api.Test;

/** What a relay sees of the TLS between two ends, and what it can change. */
class EmbeddedTlsSessionTest {
    private static final byte[] FRAME = "patient record".getBytes(UTF_8);

    private final CertificateAuthority authority = new CertificateAuthority(SigningKey.generate());

    @Test
    void relayCanNeitherReadNorChangeAFrame() {
        End client = new End("alpha", authority, true);
        End server = new End("beta", authority, false);
        runHandshake(client, server);
        assertThat(List.of(client.peerName, server.peerName)).containsExactly("beta", "alpha");

        client.session.sendFrames(List.of(FRAME, new byte[Protocol.MAX_FRAME_BYTES]));
        byte[] ciphertext = client.takeOutput();
        assertThat(new String(ciphertext, UTF_8)).doesNotContain("patient");
        server.session.receiveBytes(ciphertext);
        client.session.sendFrames(List.of(FRAME));
        byte[] altered = client.takeOutput();
        altered[10] ^= 1;

        assertThatThrownBy(() -> server.session.receiveBytes(altered)).isInstanceOf(MalformedDataException.class);
        assertThat(server.frames).containsExactly(FRAME, new byte[Protocol.MAX_FRAME_BYTES]);
        server.session.close();
        client.session.close();
    }

    @Test
    void refusesACertificateOfAnotherFederation() {
        End outsider = new End("alpha", new CertificateAuthority(SigningKey.generate()), true);
        End server = new End("beta", authority, false);

        assertThatThrownBy(() -> runHandshake(outsider, server)).isInstanceOf(MalformedDataException.class);
        assertThat(server.peerName).isEmpty();
    }

    @Test
    void alteredHandshakeNeverCompletes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 100; count++) {
            End client = new End("alpha", authority, true);
            End server = new End("beta", authority, false);
            // The first 3 bytes are the record's type and a legacy version, which TLS 1.3 ignores.
            client.output.getBuffer()[random.nextInt(3, client.output.size())] ^= (byte) random.nextInt(1, 256);
            try {
                runHandshake(client, server);
            } catch (MalformedDataException refusal) {
                assertThat(refusal).hasMessageContaining("TLS");
            }
            assertThat(server.peerName).isEmpty();
            server.session.close();
            client.session.close();
        }
    }

    private static void runHandshake(End client, End server) {
        server.session.receiveBytes(client.takeOutput());
        client.session.receiveBytes(server.takeOutput());
        server.session.receiveBytes(client.takeOutput());
    }

    private final class End implements TlsSession.Listener {
        final ByteWriter output = new ByteWriter();
        final List<byte[]> frames = new ArrayList<>();
        final TlsSession session;
        String peerName = "";

        End(String name, CertificateAuthority issuer, boolean client) {
            SigningKey key = SigningKey.generate();
            ServerIdentity identity = new ServerIdentity(issuer.issueCertificate(name, key.getPublicKey(), 1), key);
            session = new EmbeddedTlsSession(new FederationTls(identity, authority.getTrustRoot()), client, this);
        }

        byte[] takeOutput() {
            byte[] bytes = output.toByteArray();
            output.clear();
            return bytes;
        }

        @Override
        public void onOutput(byte[] bytes) {
            output.writeBytes(bytes);
        }

        @Override
        public void onSecured(ServerCertificate certificate) {
            peerName = certificate.name();
        }

        @Override
        public void onFrame(byte[] frame) {
            frames.add(frame);
        }
    }
}

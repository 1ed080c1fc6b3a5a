package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final CertificateAuthority authority = new CertificateAuthority(SigningKey.generate());
    private final End client = new End("alpha", true);
    private final End server = new End("beta", false);

    @BeforeEach
    void runHandshake() throws Exception {
        client.codec.startHandshake();
        client.transferTo(server);
        server.transferTo(client);
        client.transferTo(server);
    }

    @Test
    void framesSurviveAnyDivisionOfRecordsAndKeyUpdates() throws Exception {
        // The second frame's length prefix crosses the end of a record at every offset.
        for (int firstLength = 16_350; firstLength < 16_390; firstLength++) {
            List<byte[]> frames = List.of(new byte[firstLength], new byte[random.nextInt(100_000)], new byte[0]);
            frames.forEach(random::nextBytes);
            client.writtenFrameCount = 0;
            client.codec.startHandshake();
            client.codec.encodeFrames(frames);

            assertThat(client.writtenFrameCount).isEqualTo(frames.size());
            assertThat(client.transferTo(server)).containsExactlyElementsOf(frames);
            assertThat(server.output.size()).as("reply to the key update").isPositive();
            assertThat(server.transferTo(client)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 16, 16_640, 16_700, 17_500, 33_000, 65_535})
    void refusesAForgedRecord(int recordLength) {
        client.output.writeBytes(new byte[] {23, 3, 3, (byte) (recordLength >> 8), (byte) recordLength});
        client.output.writeBytes(new byte[200_000]);
        assertThatThrownBy(() -> client.transferTo(server)).isInstanceOf(SSLException.class);
    }

    private final class End {
        final ByteWriter output = new ByteWriter();
        final TlsCodec codec;
        int writtenFrameCount;

        End(String name, boolean isClient) {
            SigningKey key = SigningKey.generate();
            ServerIdentity identity = new ServerIdentity(authority.issueCertificate(name, key.getPublicKey(), 1), key);
            FederationTls tls = new FederationTls(identity, authority.getTrustRoot());
            codec = new TlsCodec(tls, isClient, (records, length, frameCount) -> {
                output.writeBytes(records, 0, length);
                writtenFrameCount += frameCount;
            });
        }

        /** Passes the output to {@code receiver} in pieces of random size, and returns the frames that it decodes. */
        List<byte[]> transferTo(End receiver) throws Exception {
            List<byte[]> frames = new ArrayList<>();
            for (int offset = 0; offset < output.size(); ) {
                int length = Math.min(output.size() - offset, 1 + random.nextInt(1 << random.nextInt(18)));
                frames.addAll(receiver.codec.decodeFrames(ByteBuffer.wrap(output.getBuffer(), offset, length)));
                offset += length;
            }
            output.clear();
            return frames;
        }
    }
}

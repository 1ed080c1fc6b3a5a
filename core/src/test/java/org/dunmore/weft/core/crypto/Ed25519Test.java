package org.dunmore.weft.core.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class Ed25519Test {
    private static final HexFormat HEX = HexFormat.of();

    static List<String> readVectors() throws java.io.IOException {
        try (var stream = Ed25519Test.class.getResourceAsStream("/ed25519-vectors.txt")) {
            return new String(stream.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("readVectors")
    void givesTheVerdictOfTheVector(String line) {
        String[] columns = line.split(" ", 5);
        assertThat(Ed25519.verifySignature(
                        new ServerKey(HEX.parseHex(columns[1])), HEX.parseHex(columns[2]), HEX.parseHex(columns[3])))
                .as(columns[4])
                .isEqualTo(columns[0].equals("valid"));
    }

    @Test
    void verifiesFromSeveralThreads() {
        SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
        assertThat(IntStream.range(0, 2000).parallel().allMatch(index -> {
                    byte[] message = Integer.toString(index).getBytes(UTF_8);
                    byte[] signature = key.sign(message);
                    return Ed25519.verifySignature(key.getPublicKey(), message, signature)
                            && !Ed25519.verifySignature(key.getPublicKey(), new byte[0], signature);
                }))
                .isTrue();
    }

    @Test
    void refusesAPrivateKeyOfAnotherPublicKey() {
        assertThatThrownBy(() -> SigningKey.fromPkcs8(
                        SigningKey.generate().toPkcs8(), SigningKey.generate().getPublicKey()))
                .hasMessageContaining("does not belong");
    }

    @Test
    void aChangedRequestNeverYieldsAnotherNameOrKey() {
        SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
        byte[] der = CertificateRequest.encode("camp", key);
        CertificateRequest expected = new CertificateRequest("camp", key.getPublicKey());
        assertThat(CertificateRequest.decode(der)).isEqualTo(expected);
        for (int bitIndex = 0; bitIndex < der.length * 8; bitIndex++) {
            byte[] changed = der.clone();
            changed[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            try {
                assertThat(CertificateRequest.decode(changed)).isEqualTo(expected);
            } catch (MalformedDataException e) {
                assertThat(e).hasMessageMatching("(request|public key|subject) .*");
            }
        }
    }
}

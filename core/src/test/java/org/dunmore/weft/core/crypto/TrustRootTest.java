package org.dunmore.weft.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.junit.jupiter.api.Test;

class TrustRootTest {
    private final CertificateAuthority authority = new CertificateAuthority(createKey(1));
    private final TrustRoot root = TrustRoot.fromCertificate(authority.createRootCertificate());
    private final ServerKey key = createKey(2).getPublicKey();

    private static SigningKey createKey(int seed) {
        return SigningKey.fromSeed(Sha256.hash(new byte[] {(byte) seed}));
    }

    @Test
    void verifiesIssuedCertificatesWithAnyNameLength() {
        for (String name : List.of("a", "camp-1.example:8448", "x".repeat(Identifiers.MAX_BYTES))) {
            ServerCertificate certificate = root.verifyCertificate(
                    authority.issueCertificate(name, key, 300).encoded());
            assertThat(certificate.name()).isEqualTo(name);
            assertThat(certificate.key()).isEqualTo(key);
            assertThat(certificate.generation()).isEqualTo(300);
            assertThat(certificate.encoded())
                    .isEqualTo(authority.issueCertificate(name, key, 300).encoded());
        }
    }

    @Test
    void rejectsEveryChangedBitTruncationAndExtension() {
        byte[] der = authority.issueCertificate("camp", key, 1).encoded();
        for (int bitIndex = 0; bitIndex < der.length * 8; bitIndex++) {
            byte[] changed = der.clone();
            changed[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertRejected(changed);
        }
        for (int length = 0; length < der.length; length++) {
            assertRejected(Arrays.copyOf(der, length));
        }
        assertRejected(Arrays.copyOf(der, der.length + 1));
    }

    @Test
    void rejectsOtherFederationsAndTheRootCertificate() {
        assertRejected(new CertificateAuthority(createKey(3))
                .issueCertificate("camp", key, 1)
                .encoded());
        assertRejected(authority.createRootCertificate());
    }

    @Test
    void refusesToIssueOutsideTheProfile() {
        assertThatThrownBy(() -> authority.issueCertificate("Camp One", key, 1)).hasMessageContaining("server name");
        assertThatThrownBy(() -> authority.issueCertificate("camp", key, 0)).hasMessageContaining("serial number");
        assertThatThrownBy(() -> authority.issueCertificate("camp", new ServerKey(new byte[32]), 1))
                .hasMessageContaining("small order");
    }

    @Test
    void acceptsRevocationOnlyForItsKeyAndRoot() {
        Revocation revocation = authority.revokeKey(key);
        assertThat(root.isValid(revocation)).isTrue();
        assertThat(root.isValid(new Revocation(root.getKey(), revocation.signature())))
                .isFalse();
        assertThat(root.isValid(new CertificateAuthority(createKey(3)).revokeKey(key)))
                .isFalse();
    }

    private void assertRejected(byte[] der) {
        assertThatThrownBy(() -> root.verifyCertificate(der)).isInstanceOf(MalformedDataException.class);
    }
}

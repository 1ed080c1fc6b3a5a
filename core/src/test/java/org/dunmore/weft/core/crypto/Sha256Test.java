package org.dunmore.weft.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class Sha256Test {
    @Test
    void equalsNativeDigestForEveryLengthAndOffset() throws NoSuchAlgorithmException {
        byte[] bytes = new byte[70_000];
        new SplittableRandom(1).nextBytes(bytes);
        MessageDigest reference = MessageDigest.getInstance("SHA-256", Ed25519.PROVIDER);
        for (int length = 0; length < bytes.length - 8; length += 1 + length / 200) {
            reference.update(bytes, length % 8, length);
            assertThat(Sha256.hash(bytes, length % 8, length)).isEqualTo(reference.digest());
        }
    }

    @Test
    void refusesRangeOutsideArray() {
        assertThatThrownBy(() -> Sha256.hash(new byte[8], 4, 5)).isInstanceOf(IllegalArgumentException.class);
    }
}

package org.dunmore.weft.server.client.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.dunmore.weft.core.crypto.Sha256;

/** Random tokens, and the hashes under which they are stored. */
final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Secrets() {}

    static byte[] createBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    /** Returns {@code byteCount} random bytes in lower-case hexadecimal. */
    static String createToken(int byteCount) {
        return HexFormat.of().formatHex(createBytes(byteCount));
    }

    /** A token has too much entropy for a dictionary attack, so an unsalted fast hash suffices. */
    static String hashToken(String token) {
        return Base64.getEncoder().encodeToString(Sha256.hash(token.getBytes(UTF_8)));
    }
}

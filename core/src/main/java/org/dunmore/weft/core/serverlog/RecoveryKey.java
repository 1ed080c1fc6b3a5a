package org.dunmore.weft.core.serverlog;

import java.security.SecureRandom;
import java.util.HexFormat;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;

/** The secret with which an operator opens the log of a server whose key is lost. The server holds only its public key. */
public final class RecoveryKey {
    private static final int SECRET_BYTES = 18;
    private static final int CHECKSUM_BYTES = 2;
    private static final int DIGIT_COUNT = 2 * (SECRET_BYTES + CHECKSUM_BYTES);

    private final byte[] secret;

    private RecoveryKey(byte[] secret) {
        this.secret = secret;
    }

    public static RecoveryKey generateKey() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return new RecoveryKey(secret);
    }

    /** Reads {@link #formatKey} in either case and with any separators. Throws {@link MalformedDataException}. */
    public static RecoveryKey parseKey(String text) {
        String digits = text.replaceAll("[^\\p{L}\\p{N}]", "");
        if (!digits.matches("\\p{XDigit}{" + DIGIT_COUNT + "}")) {
            throw new MalformedDataException("a recovery key has " + DIGIT_COUNT
                    + " characters, each 0-9 or A-F; the input has " + digits.length() + " letters and digits");
        }
        RecoveryKey key = new RecoveryKey(HexFormat.of().parseHex(digits, 0, 2 * SECRET_BYTES));
        if (!key.formatDigits().equalsIgnoreCase(digits)) {
            throw new MalformedDataException("the checksum of the recovery key is wrong; a character is mistyped");
        }
        return key;
    }

    /** Returns ten groups of four hexadecimal digits. */
    public String formatKey() {
        return formatDigits().replaceAll("(.{4})(?!$)", "$1-");
    }

    public ServerKey getPublicKey() {
        return derivePrivateKey().getPublicKey();
    }

    SigningKey derivePrivateKey() {
        return SigningKey.fromSeed(Sha256.hash(new ByteWriter()
                .writeString("weft recovery key v1")
                .writeBytes(secret)
                .toByteArray()));
    }

    private String formatDigits() {
        HexFormat format = HexFormat.of().withUpperCase();
        return format.formatHex(secret) + format.formatHex(Sha256.hash(secret), 0, CHECKSUM_BYTES);
    }
}

package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.node.ObjectNode;

/** Generates contents with the fields and sizes of Megolm messages. The ciphertext is random, so no client can decrypt it. */
public final class MegolmContent {
    public static final String CIPHERTEXT_FIELD = "ciphertext";

    /** The type, room ID and JSON syntax around the body in a Megolm plaintext. */
    private static final int ENVELOPE_BYTES = 125;

    /** The version, index, length, MAC and signature of a Megolm message. */
    private static final int OVERHEAD_BYTES = 78;

    private static final int AES_BLOCK_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final int DEVICE_ID_BYTES = 7;

    /** Its base64 is as long as the longest plain body. */
    private static final int MAX_CIPHERTEXT_BYTES = TextGenerator.MAX_BODY_BYTES / 4 * 3;

    /** The base64 that holds the first two longs of a ciphertext. */
    private static final int TIME_PREFIX_LENGTH = 24;

    private MegolmContent() {}

    /**
     * Returns a content whose ciphertext is as long as those of all {@code bodies} together. A user has one device, and one
     * session in each room.
     *
     * @param scheduledMicros the result of {@link #readScheduledMicros}; it leaves the ciphertext incompressible
     */
    public static ObjectNode createContent(
            List<String> bodies, int room, int user, long scheduledMicros, RandomGenerator random) {
        int byteCount = bodies.stream()
                .mapToInt(body -> ENVELOPE_BYTES + body.getBytes(UTF_8).length)
                .map(plaintextBytes -> OVERHEAD_BYTES + (plaintextBytes / AES_BLOCK_BYTES + 1) * AES_BLOCK_BYTES)
                .sum();
        ByteBuffer ciphertext = ByteBuffer.wrap(drawBytes(random, Math.min(byteCount, MAX_CIPHERTEXT_BYTES)));
        ciphertext.putLong(Long.BYTES, ciphertext.getLong(0) ^ scheduledMicros);
        RandomGenerator deviceRandom = new SplittableRandom(user);
        RandomGenerator sessionRandom = new SplittableRandom((room + 1L) << Integer.SIZE | user);
        return MatrixClient.createObject()
                .put("algorithm", "m.megolm.v1.aes-sha2")
                .put(CIPHERTEXT_FIELD, encodeBase64(ciphertext.array()))
                .put("device_id", encodeBase64(drawBytes(deviceRandom, DEVICE_ID_BYTES)))
                .put("sender_key", encodeBase64(drawBytes(deviceRandom, KEY_BYTES)))
                .put("session_id", encodeBase64(drawBytes(sessionRandom, KEY_BYTES)));
    }

    /** Returns the time in a {@code ciphertext} from {@link #createContent}. */
    static long readScheduledMicros(String ciphertext) {
        ByteBuffer prefix = ByteBuffer.wrap(Base64.getDecoder().decode(ciphertext.substring(0, TIME_PREFIX_LENGTH)));
        return prefix.getLong(0) ^ prefix.getLong(Long.BYTES);
    }

    private static byte[] drawBytes(RandomGenerator random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().withoutPadding().encodeToString(bytes);
    }
}

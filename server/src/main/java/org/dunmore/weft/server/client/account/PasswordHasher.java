package org.dunmore.weft.server.client.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Argon2id on one background thread, so that one hash at a time takes memory. Futures complete on the event loop. */
final class PasswordHasher {
    static final int MAX_PASSWORD_BYTES = 512;

    /** In code points. A shorter password that an earlier release stored still logs in. */
    private static final int MIN_PASSWORD_LENGTH = 8;

    /** With 5 iterations, the smallest of OWASP's equivalent settings. A stored hash names its own settings. */
    private static final int MEMORY_KIB = 7 << 10;

    private static final int ITERATIONS = 5;
    private static final int SALT_BYTES = 16;
    private static final int HASH_BYTES = 32;

    private final Executor eventLoop;
    private final HashQueue queue = new HashQueue();

    /** The thread exits when idle, so this object needs no shutdown. */
    private final Executor worker = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("argon2").daemon().factory());

    PasswordHasher(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    static void requireMinimumLength(String password) {
        if (password.codePointCount(0, password.length()) < MIN_PASSWORD_LENGTH) {
            throw new MatrixException(
                    400, "M_WEAK_PASSWORD", "password must have at least " + MIN_PASSWORD_LENGTH + " characters");
        }
    }

    /** Returns the settings, salt and hash to store. {@code clientId} is the requesting user or address. */
    CompletableFuture<ObjectNode> hashPassword(String clientId, String password) {
        requireMinimumLength(password);
        ObjectNode settings = createSettings();
        return submitHash(clientId, password, settings, () -> {}).thenApply(hash -> settings.put("hash", hash));
    }

    /**
     * Without {@code storedHash} it takes the same time and fails in the same ways, which hides whether a user exists.
     *
     * @param admissionCheck runs after the callbacks of all earlier hashes, and throws to refuse this one
     */
    CompletableFuture<Boolean> verifyPassword(
            String clientId, String password, @Nullable JsonNode storedHash, Runnable admissionCheck) {
        return submitHash(clientId, password, storedHash == null ? createSettings() : storedHash, admissionCheck)
                .thenApply(hash -> storedHash != null
                        && MessageDigest.isEqual(hash, storedHash.get("hash").binaryValue()));
    }

    private static ObjectNode createSettings() {
        return JsonFields.createObject()
                .put("memory_kib", MEMORY_KIB)
                .put("iterations", ITERATIONS)
                .put("salt", Secrets.createBytes(SALT_BYTES));
    }

    private CompletableFuture<byte[]> submitHash(
            String clientId, String password, JsonNode settings, Runnable admissionCheck) {
        JsonFields.requireMaxBytes("password", password, MAX_PASSWORD_BYTES);
        return queue.enqueueTask(clientId, () -> {
            admissionCheck.run();
            return CompletableFuture.supplyAsync(() -> computeHash(password, settings), worker)
                    .whenCompleteAsync((_, _) -> {}, eventLoop);
        });
    }

    private static byte[] computeHash(String password, JsonNode settings) {
        Argon2BytesGenerator generator = new Argon2BytesGenerator();
        generator.init(new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withVersion(Argon2Parameters.ARGON2_VERSION_13)
                .withMemoryAsKB(settings.get("memory_kib").intValue())
                .withIterations(settings.get("iterations").intValue())
                .withParallelism(1)
                .withSalt(settings.get("salt").binaryValue())
                .build());
        byte[] hash = new byte[HASH_BYTES];
        generator.generateBytes(password.getBytes(UTF_8), hash);
        return hash;
    }
}

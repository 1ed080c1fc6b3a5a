package org.dunmore.weft.server.config;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.serverlog.RecoveryKey;
import org.jspecify.annotations.Nullable;

/** The file with the public half of the operator's recovery key. Failures are {@link ConfigException}s. */
public record RecoveryKeyFile(Path file) {
    private static final String PEM_LABEL = "WEFT RECOVERY PUBLIC KEY";

    /** Returns {@code recovery.pub} in the directory of the server's key. */
    public static RecoveryKeyFile fromConfig(ServerConfig config) {
        return new RecoveryKeyFile(config.keyFile().resolveSibling("recovery.pub"));
    }

    /** Returns null if the file does not exist. */
    public @Nullable ServerKey readPublicKey() {
        return Files.notExists(file)
                ? null
                : PemFiles.read(file, "recovery public key", PEM_LABEL, bytes -> {
                    ServerKey key = new ServerKey(Arrays.copyOf(bytes, ServerKey.BYTES));
                    if (!Arrays.equals(bytes, encodeKey(key))) {
                        throw new MalformedDataException(
                                "the checksum is wrong; copy the file back, or delete it and run \"weft key create-recovery\"");
                    }
                    return key;
                });
    }

    /** Creates a recovery key, stores its public half, and prints the secret, which is stored nowhere. */
    public void createKey(PrintWriter out) {
        RecoveryKey key = RecoveryKey.generateKey();
        TextFiles.createPublic(file, PemFiles.encode(PEM_LABEL, encodeKey(key.getPublicKey())));
        out.println("Recovery key: " + key.formatKey());
        out.println("Write it down, and keep it secret and away from this machine. It is not shown again.");
        out.println(
                "If the disk and the server's key are lost, \"weft key recover\" needs it to get the accounts back.");
    }

    /** Appends a checksum, because a damaged key would replace the right one on every replica. */
    private static byte[] encodeKey(ServerKey key) {
        return new ByteWriter()
                .writeBytes(key.toBytes())
                .writeBytes(Sha256.hash(key.toBytes()), 0, Long.BYTES)
                .toByteArray();
    }
}

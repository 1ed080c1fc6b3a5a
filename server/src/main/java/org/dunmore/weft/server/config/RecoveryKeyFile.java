package org.dunmore.weft.server.config;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerKey;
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
                    ServerKey key = new ServerKey(bytes);
                    if (!Ed25519.isAcceptableKey(key)) {
                        throw new MalformedDataException("the key is non-canonical or of small order");
                    }
                    return key;
                });
    }

    /** Creates a recovery key, stores its public half, and prints the secret, which is stored nowhere. */
    public void createKey(PrintWriter out) {
        RecoveryKey key = RecoveryKey.generateKey();
        TextFiles.createPublic(
                file, PemFiles.encode(PEM_LABEL, key.getPublicKey().toBytes()));
        out.println("Recovery key: " + key.formatKey());
        out.println("Write it down, and keep it secret and away from this machine. It is not shown again.");
        out.println(
                "If the disk and the server's key are lost, \"weft key recover\" needs it to get the accounts back.");
    }
}

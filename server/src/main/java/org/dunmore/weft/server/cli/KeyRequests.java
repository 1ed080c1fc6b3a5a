package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import org.dunmore.weft.core.crypto.CertificateRequest;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.TextFiles;

/** The private key {@code PREFIX.key} and its certificate request {@code PREFIX.csr}. */
final class KeyRequests {
    static final String PEM_LABEL = "CERTIFICATE REQUEST";

    private KeyRequests() {}

    /** Creates both files and prints what the operator must do with the request. */
    static void createFiles(String serverName, Path prefix, PrintWriter out) {
        if (!Identifiers.isServerName(serverName)) {
            throw new ConfigException("server name \"" + serverName
                    + "\" must consist of a-z, 0-9, dots and hyphens, such as north.example.org");
        }
        Path keyFile = Path.of(prefix + ".key");
        Path requestFile = Path.of(prefix + ".csr");
        TextFiles.requireAbsent(keyFile, requestFile);
        FileOwnership.rejectRootUnlessOwner(keyFile);
        SigningKey key = SigningKey.generate();
        PemFiles.writePrivateKey(keyFile, key);
        TextFiles.createPublic(requestFile, PemFiles.encode(PEM_LABEL, CertificateRequest.encode(serverName, key)));
        out.println("Created the key " + key.getPublicKey() + " for " + serverName + " in " + keyFile);
        out.println("Take " + requestFile + " to the holder of the root key, for \"weft federation sign\".");
    }
}

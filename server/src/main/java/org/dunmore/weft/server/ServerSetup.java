package org.dunmore.weft.server;

import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.ReloadingTls;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;

/**
 * A server's configuration and the content of the files that it names. It is read once and outlives rebuilds.
 *
 * @param rootCertificate X.509 DER
 * @param clientTls null for plain HTTP
 */
public record ServerSetup(
        ServerConfig config,
        TimeSource time,
        byte[] rootCertificate,
        TrustRoot trustRoot,
        ServerIdentity identity,
        String adminToken,
        @Nullable ReloadingTls clientTls) {

    /** Throws {@link ConfigException}. */
    public static ServerSetup load(ServerConfig config, TimeSource time) {
        TrustRoot trustRoot = PemFiles.readTrustRoot(config);
        ServerConfig.ClientTls tlsFiles = config.client().tls();
        return new ServerSetup(
                config,
                time,
                PemFiles.read(config.rootCertificateFile(), "root_certificate_file", PemFiles.CERTIFICATE, der -> der),
                trustRoot,
                PemFiles.readIdentity(config, trustRoot),
                config.admin().readToken(),
                tlsFiles == null ? null : new ReloadingTls(tlsFiles));
    }

    /** Returns the end of the validity of the served HTTPS certificate, or null for plain HTTP. */
    public @Nullable Long httpsExpiryMillis() {
        return clientTls == null ? null : clientTls.getExpiryMillis();
    }
}

package org.dunmore.weft.server;

import io.netty.handler.ssl.SslContext;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HttpsCredentials;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;

/**
 * A server's configuration and the content of the files that it names. It is read once and outlives rebuilds.
 *
 * @param rootCertificate X.509 DER
 * @param clientTls null for plain HTTP
 * @param httpsExpiryMillis the end of the validity of the certificate in {@code clientTls}
 */
public record ServerSetup(
        ServerConfig config,
        TimeSource time,
        byte[] rootCertificate,
        TrustRoot trustRoot,
        ServerIdentity identity,
        String adminToken,
        @Nullable SslContext clientTls,
        @Nullable Long httpsExpiryMillis) {

    /** Throws {@link ConfigException}. */
    public static ServerSetup load(ServerConfig config, TimeSource time) {
        TrustRoot trustRoot = PemFiles.readTrustRoot(config);
        ServerConfig.ClientTls tlsFiles = config.client().tls();
        HttpsCredentials https = tlsFiles == null ? null : HttpsCredentials.read(tlsFiles);
        return new ServerSetup(
                config,
                time,
                PemFiles.read(config.rootCertificateFile(), "root_certificate_file", PemFiles.CERTIFICATE, der -> der),
                trustRoot,
                PemFiles.readIdentity(config, trustRoot),
                config.admin().readToken(),
                https == null ? null : https.createContext(),
                https == null ? null : https.getExpiryMillis());
    }
}

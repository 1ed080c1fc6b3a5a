package org.dunmore.weft.server.config;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTPS credentials of the client API, which each new connection reloads if one of their files has changed. */
public final class ReloadingTls implements Supplier<SslContext> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingTls.class);

    private final ServerConfig.ClientTls files;
    private List<Long> fileVersions;
    private SslContext context;
    private long expiryMillis;

    /** Throws {@link ConfigException}. */
    public ReloadingTls(ServerConfig.ClientTls files) {
        this.files = files;
        fileVersions = readFileVersions(files);
        HttpsCredentials credentials = HttpsCredentials.read(files);
        context = credentials.createContext();
        expiryMillis = credentials.getExpiryMillis();
    }

    @Override
    public SslContext get() {
        reloadIfChanged();
        return context;
    }

    public long getExpiryMillis() {
        reloadIfChanged();
        return expiryMillis;
    }

    /** A renewal replaces one file after the other, so invalid credentials leave the last valid ones in use. */
    private void reloadIfChanged() {
        List<Long> versions = readFileVersions(files);
        if (versions.equals(fileVersions)) {
            return;
        }
        fileVersions = versions;
        try {
            HttpsCredentials credentials = HttpsCredentials.read(files);
            context = credentials.createContext();
            expiryMillis = credentials.getExpiryMillis();
            LOG.info("reloaded the HTTPS certificate {}", files.certificateFile());
        } catch (ConfigException e) {
            LOG.warn("the previous HTTPS certificate stays in use: {}", e.getMessage());
        }
    }

    /** A correction of a file's permissions does not change its modification time. */
    private static List<Long> readFileVersions(ServerConfig.ClientTls files) {
        return Stream.of(files.certificateFile().toFile(), files.keyFile().toFile())
                .flatMap(file -> Stream.of(file.lastModified(), file.length(), file.canRead() ? 1L : 0L))
                .toList();
    }
}

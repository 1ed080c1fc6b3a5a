package org.dunmore.weft.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.wire.Descriptor;
import org.jspecify.annotations.Nullable;

/** The content of a server's TOML file, with absolute paths. docs/reference/operations.md describes each setting. */
public record ServerConfig(
        Path dataDirectory,
        Path rootCertificateFile,
        Path certificateFile,
        Path keyFile,
        Federation federation,
        Client client,
        MediaConfig media,
        StorageConfig storage,
        Admin admin) {

    static final String BASE_URL_PATTERN = "https?://[^\\s/?#@]+(/[^\\s?#]*)?";

    /** Returns whether the HTTP client can send a request to {@code url}. */
    static boolean isRequestable(String url) {
        try {
            var _ = HttpRequest.newBuilder(URI.create(url));
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Reads and validates {@code file}. Throws {@link ConfigException}. */
    public static ServerConfig load(Path file) {
        if (Files.notExists(file)) {
            throw new ConfigException("configuration file " + file.toAbsolutePath()
                    + " does not exist; pass --config FILE, or create it with \"weft init\"");
        }
        String text = TextFiles.read(file, "configuration file");
        if (text.isBlank()) {
            // A failed save would otherwise start a server without seeds that listens on all addresses.
            throw new ConfigException("configuration file " + file + " is empty");
        }
        return parse(file, text);
    }

    /** Validates {@code text} as the content of {@code file}. Throws {@link ConfigException}. */
    public static ServerConfig parse(Path file, String text) {
        TomlTable root = TomlTable.parse(file, text);
        ServerConfig config = new ServerConfig(
                root.getPath("data_directory", "data"),
                root.getPath("root_certificate_file", "root.crt"),
                root.getPath("certificate_file", "server.crt"),
                root.getPath("key_file", "server.key"),
                Federation.read(root.getTable("federation")),
                Client.read(root.getTable("client")),
                MediaConfig.read(root.getTable("media")),
                StorageConfig.read(root.getTable("storage")),
                Admin.read(root.getTable("admin")));
        root.rejectUnknownSettings();
        return config;
    }

    /** The {@code [federation]} table. A rate that it does not state is infinite. */
    public record Federation(
            InetSocketAddress listen,
            List<String> addresses,
            List<String> seeds,
            String site,
            boolean metered,
            boolean trunks,
            boolean publishUsers,
            double uplinkMegabits,
            double downlinkMegabits,
            Duration erasureQuarantine) {
        public static final double MIN_MEGABITS = 0.008;
        public static final double MAX_MEGABITS = 10_000;
        public static final String DEFAULT_LISTEN = "0.0.0.0:8448";
        private static final int MAX_QUARANTINE_HOURS = 8760;

        private static Federation read(TomlTable table) {
            List<String> addresses = table.getAddresses("addresses");
            if (addresses.size() > Descriptor.MAX_ADDRESSES) {
                throw table.createError("addresses", "expected at most " + Descriptor.MAX_ADDRESSES + " addresses");
            }
            String site = table.getString("site", "");
            if (site.getBytes(UTF_8).length > Descriptor.MAX_TEXT_BYTES) {
                throw table.createError("site", "expected at most " + Descriptor.MAX_TEXT_BYTES + " bytes");
            }
            return new Federation(
                    table.getListenAddress("listen", DEFAULT_LISTEN),
                    addresses,
                    table.getAddresses("seeds"),
                    site,
                    table.getBoolean("metered", false),
                    table.getBoolean("trunks", false),
                    table.getBoolean("publish_users", true),
                    readRate(table, "uplink_mbit_s"),
                    readRate(table, "downlink_mbit_s"),
                    readQuarantine(table));
        }

        private static Duration readQuarantine(TomlTable table) {
            double hours = table.getNumber(
                    "erasure_quarantine_hours", 0, MAX_QUARANTINE_HOURS, (double) Eraser.DEFAULT_QUARANTINE.toHours());
            return Duration.ofMillis(Math.round(hours * Duration.ofHours(1).toMillis()));
        }

        private static double readRate(TomlTable table, String key) {
            return table.getNumber(key, MIN_MEGABITS, MAX_MEGABITS, Double.POSITIVE_INFINITY);
        }
    }

    /**
     * The {@code [client]} table.
     *
     * @param trustedProxies the peers whose {@code X-Forwarded-For} header names the client's address
     * @param publicUrl empty to derive it from each request
     * @param maxEncryptedMembers the limit on the joined and invited users of an encrypted room; 0 refuses encryption
     * @param pushGateways the base URLs to which pushers may send
     * @param tls null for plain HTTP
     */
    public record Client(
            InetSocketAddress listen,
            Registration registration,
            boolean rateLimit,
            Set<InetAddress> trustedProxies,
            String publicUrl,
            RoomVersion defaultRoomVersion,
            int maxEncryptedMembers,
            List<String> pushGateways,
            List<ApplicationService> applicationServices,
            ClientServices services,
            @Nullable ClientTls tls) {
        public static final String DEFAULT_LISTEN = "0.0.0.0:8008";
        public static final int DEFAULT_MAX_ENCRYPTED_MEMBERS = 250;

        private static Client read(TomlTable table) {
            boolean hasTls = table.hasSetting("tls_certificate_file") || table.hasSetting("tls_key_file");
            return new Client(
                    table.getListenAddress("listen", DEFAULT_LISTEN),
                    table.getEnum("registration", Registration.CLOSED),
                    table.getBoolean("rate_limit", true),
                    table.getIpAddresses("trusted_proxies"),
                    readPublicUrl(table),
                    readRoomVersion(table),
                    table.getCount("max_encrypted_members", "users", DEFAULT_MAX_ENCRYPTED_MEMBERS, 4096),
                    table.getStrings("push_gateways", "https://ntfy.example.org").stream()
                            .map(url -> parseGatewayUrl(table, url))
                            .toList(),
                    RegistrationFile.readServices(table.getPaths("application_service_files", "sms.yaml")),
                    ClientServices.read(table),
                    hasTls
                            ? new ClientTls(
                                    table.getRequiredPath("tls_certificate_file"),
                                    table.getRequiredPath("tls_key_file"))
                            : null);
        }

        private static String readPublicUrl(TomlTable table) {
            String url = table.getString("public_url", "");
            return url.isEmpty() ? url : parseBaseUrl(table, "public_url", url);
        }

        private static String parseGatewayUrl(TomlTable table, String url) {
            String baseUrl = parseBaseUrl(table, "push_gateways", url);
            if (!isRequestable(baseUrl)) {
                throw table.createError(
                        "push_gateways", "expected a URL whose host name has no underscore, found \"" + url + "\"");
            }
            return baseUrl;
        }

        private static String parseBaseUrl(TomlTable table, String key, String url) {
            if (!url.matches(BASE_URL_PATTERN)) {
                throw table.createError(
                        key, "expected a URL such as \"https://chat.example.org\", found \"" + url + "\"");
            }
            return url.replaceFirst("/+$", "");
        }

        private static RoomVersion readRoomVersion(TomlTable table) {
            String identifier = table.getString("default_room_version", RoomVersion.WEFT_3.getIdentifier());
            RoomVersion version = RoomVersion.findVersion(identifier);
            if (version == null) {
                throw table.createError(
                        "default_room_version",
                        "expected one of " + RoomVersion.listIdentifiers() + ", found \"" + identifier + "\"");
            }
            return version;
        }
    }

    /** The PEM files with which the client API serves HTTPS. */
    public record ClientTls(Path certificateFile, Path keyFile) {}

    /** Who may create an account through the client API. */
    public enum Registration {
        CLOSED,
        TOKEN,
        OPEN
    }

    /** The {@code [admin]} table. */
    public record Admin(InetSocketAddress listen, Path tokenFile) {
        public static final String DEFAULT_LISTEN = "127.0.0.1:8009";

        private static final int TOKEN_BYTES = 24;

        private static final Pattern TOKEN_PATTERN = Pattern.compile("[!-~]{16,}");

        /** Returns the bearer token of the admin API. */
        public String readToken() {
            String token = TextFiles.read(tokenFile, "admin.token_file").strip();
            if (!TOKEN_PATTERN.matcher(token).matches()) {
                throw new ConfigException(
                        "admin.token_file " + tokenFile + " must hold 16 or more ASCII characters without spaces");
            }
            return token;
        }

        /** Writes a new random token to {@link #tokenFile}, which must not exist. */
        public void createToken() {
            byte[] token = new byte[TOKEN_BYTES];
            new SecureRandom().nextBytes(token);
            TextFiles.createSecret(tokenFile, HexFormat.of().formatHex(token) + "\n");
        }

        private static Admin read(TomlTable table) {
            return new Admin(
                    table.getListenAddress("listen", DEFAULT_LISTEN), table.getPath("token_file", "admin.token"));
        }
    }
}

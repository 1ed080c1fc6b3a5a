package org.dunmore.weft.server.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.crypto.TrustRoot;

/** Keys and certificates as PEM files (RFC 7468). Writing never overwrites. Failures are {@link ConfigException}s. */
public final class PemFiles {
    public static final String CERTIFICATE = "CERTIFICATE";
    public static final String PRIVATE_KEY = "PRIVATE KEY";

    private static final Pattern BLOCK_PATTERN =
            Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \\1-----", Pattern.DOTALL);

    private PemFiles() {}

    /** Writes {@code CertificateAuthority.createRootCertificate()} or {@code ServerCertificate.encoded()}. */
    public static void writeCertificate(Path file, byte[] der) {
        TextFiles.createPublic(file, encode(CERTIFICATE, der));
    }

    /** Writes {@code key} with mode 0600. */
    public static void writePrivateKey(Path file, SigningKey key) {
        TextFiles.createSecret(file, encode(PRIVATE_KEY, key.toPkcs8()));
    }

    public static TrustRoot readTrustRoot(ServerConfig config) {
        requireSigned(config.rootCertificateFile(), "root_certificate_file");
        return read(config.rootCertificateFile(), "root_certificate_file", CERTIFICATE, TrustRoot::fromCertificate);
    }

    public static ServerIdentity readIdentity(ServerConfig config, TrustRoot trustRoot) {
        requireSigned(config.certificateFile(), "certificate_file");
        ServerCertificate certificate =
                read(config.certificateFile(), "certificate_file", CERTIFICATE, trustRoot::verifyCertificate);
        SigningKey key = read(
                config.keyFile(), "key_file", PRIVATE_KEY, pkcs8 -> SigningKey.fromPkcs8(pkcs8, certificate.key()));
        return new ServerIdentity(certificate, key);
    }

    private static void requireSigned(Path file, String settingName) {
        if (Files.notExists(file)) {
            throw new ConfigException(settingName + " " + file
                    + " does not exist; \"weft federation sign\" creates it from this server's .csr file");
        }
    }

    /** Decodes the first block of {@code file} with {@code label}. An error calls the file {@code description}. */
    public static <T> T read(Path file, String description, String label, Function<byte[], T> decoder) {
        return decodeBlock(
                file, description, findBlocks(file, description, label).getFirst(), decoder);
    }

    /** Decodes every block of {@code file} with {@code label}. There is at least one. */
    static <T> List<T> readAll(Path file, String description, String label, Function<byte[], T> decoder) {
        return findBlocks(file, description, label).stream()
                .map(block -> decodeBlock(file, description, block, decoder))
                .toList();
    }

    private static List<String> findBlocks(Path file, String description, String label) {
        String text = TextFiles.read(file, description);
        List<MatchResult> blocks = BLOCK_PATTERN.matcher(text).results().toList();
        List<String> bodies = blocks.stream()
                .filter(block -> block.group(1).equals(label))
                .map(block -> block.group(2))
                .toList();
        if (bodies.isEmpty()) {
            throw new ConfigException(description + " " + file + " has no complete \"-----BEGIN " + label
                    + "-----\" block"
                    + (blocks.isEmpty()
                            ? ""
                            : ", but a block of type " + blocks.getFirst().group(1)));
        }
        return bodies;
    }

    private static <T> T decodeBlock(Path file, String description, String body, Function<byte[], T> decoder) {
        try {
            return decoder.apply(Base64.getMimeDecoder().decode(body));
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw new ConfigException(description + " " + file + ": " + e.getMessage(), e);
        }
    }

    public static String encode(String label, byte[] bytes) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
    }
}

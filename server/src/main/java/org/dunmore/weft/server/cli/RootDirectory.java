package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.CertificateRequest;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.TextFiles;
import org.dunmore.weft.server.storage.DataDirectories;

/** The directory of a federation's root key, with the register of every certificate that the key has signed. */
final class RootDirectory {
    static final String CERTIFICATE_FILE_NAME = "root.crt";

    private static final String KEY_FILE_NAME = "root.key";
    private static final String REGISTER_NAME = "issued";
    private static final String REVOCATION_SUFFIX = ".revocation";

    private final Path directory;
    private final CertificateAuthority authority;

    RootDirectory(Path directory) {
        this.directory = directory;
        ServerKey rootKey = PemFiles.read(
                        directory.resolve(CERTIFICATE_FILE_NAME),
                        "root certificate",
                        PemFiles.CERTIFICATE,
                        TrustRoot::fromCertificate)
                .getKey();
        authority = new CertificateAuthority(PemFiles.read(
                directory.resolve(KEY_FILE_NAME),
                "root key",
                PemFiles.PRIVATE_KEY,
                pkcs8 -> SigningKey.fromPkcs8(pkcs8, rootKey)));
    }

    static RootDirectory createDirectory(Path directory) throws IOException {
        TextFiles.requireAbsent(directory.resolve(KEY_FILE_NAME), directory.resolve(CERTIFICATE_FILE_NAME));
        DataDirectories.createPrivateDirectory(directory.resolve(REGISTER_NAME));
        SigningKey key = SigningKey.generate();
        PemFiles.writePrivateKey(directory.resolve(KEY_FILE_NAME), key);
        PemFiles.writeCertificate(
                directory.resolve(CERTIFICATE_FILE_NAME), new CertificateAuthority(key).createRootCertificate());
        return new RootDirectory(directory);
    }

    CertificateAuthority getAuthority() {
        return authority;
    }

    /** Returns the issued certificates by name and generation. Ignores hidden files, such as those of macOS. */
    List<ServerCertificate> listCertificates() throws IOException {
        return DataDirectories.listEntries(directory.resolve(REGISTER_NAME)).stream()
                .filter(file -> String.valueOf(file.getFileName()).matches("[^.].*\\.crt") && Files.isRegularFile(file))
                .map(file -> PemFiles.read(
                        file, "issued certificate", PemFiles.CERTIFICATE, authority.getTrustRoot()::verifyCertificate))
                .sorted(Comparator.comparing(ServerCertificate::name).thenComparingInt(ServerCertificate::generation))
                .toList();
    }

    /** Returns the revocation of {@code certificate} in PEM, and keeps a copy in the register. */
    String revokeKey(ServerCertificate certificate) {
        ByteWriter revocation = new ByteWriter();
        authority.revokeKey(certificate.key()).write(revocation);
        String text = PemFiles.encode(FederationCommand.REVOCATION_LABEL, revocation.toByteArray());
        if (!isRevoked(certificate)) {
            TextFiles.createPublic(getRegisterFile(certificate.key(), REVOCATION_SUFFIX), text);
        }
        return text;
    }

    /** Release 0.4.0 or earlier kept no record of its revocations. */
    boolean isRevoked(ServerCertificate certificate) {
        return Files.exists(getRegisterFile(certificate.key(), REVOCATION_SUFFIX));
    }

    private Path getRegisterFile(ServerKey key, String suffix) {
        return directory.resolve(REGISTER_NAME).resolve(HexFormat.of().formatHex(key.toBytes()) + suffix);
    }

    /** Registers a certificate before it returns it. A repeated request gets the same certificate. */
    ServerCertificate issueCertificate(CertificateRequest request, boolean replacing) throws IOException {
        try (FileChannel lockFile = FileChannel.open(
                        directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            int lastGeneration = 0;
            for (ServerCertificate issued : listCertificates()) {
                boolean sameName = issued.name().equals(request.name());
                if (issued.key().equals(request.key())) {
                    if (sameName) {
                        return issued;
                    }
                    throw new ConfigException("key " + request.key() + " is already certified for " + issued.name()
                            + "; " + request.name() + " needs its own key");
                }
                lastGeneration = sameName ? issued.generation() : lastGeneration;
            }
            if (lastGeneration > 0 && !replacing) {
                throw new ConfigException(request.name() + " already has a certificate for another key;"
                        + " pass --replace only if this request comes from that server's operator");
            }
            if (lastGeneration == 0 && replacing) {
                throw new ConfigException("--replace: " + request.name()
                        + " has no certificate; compare the name with \"weft federation list\"");
            }
            ServerCertificate certificate =
                    authority.issueCertificate(request.name(), request.key(), lastGeneration + 1);
            PemFiles.writeCertificate(getRegisterFile(request.key(), ".crt"), certificate.encoded());
            return certificate;
        }
    }
}

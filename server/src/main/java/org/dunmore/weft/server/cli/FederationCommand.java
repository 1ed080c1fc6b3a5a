package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.dunmore.weft.core.crypto.CertificateRequest;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.TextFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(name = "federation", description = "Uses the federation's root key. None of these commands needs a network.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class FederationCommand {
    static final String REVOCATION_LABEL = "WEFT REVOCATION";

    @Spec
    CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            scope = ScopeType.INHERIT,
            description = "The root key's directory. Default: ${DEFAULT-VALUE}")
    Path directory = Path.of("federation-root");

    @Command(name = "create", description = "Creates the root key of a new federation.")
    void createFederation() throws IOException {
        ServerKey key = RootDirectory.createDirectory(directory)
                .getAuthority()
                .getTrustRoot()
                .getKey();
        getOut().println("Created the root key " + key + " in " + directory);
        getOut().println("Keep that directory offline and backed up: whoever holds it admits servers.");
    }

    @Command(name = "sign", description = "Signs PREFIX.csr, and writes PREFIX.crt and root.crt beside it.")
    void signRequest(
            @Parameters(paramLabel = "PREFIX.csr") Path requestFile,
            @Option(names = "--replace", description = "Allows a new key for a name that has one.") boolean replacing)
            throws IOException {
        CertificateRequest request =
                PemFiles.read(requestFile, "certificate request", KeyRequests.PEM_LABEL, CertificateRequest::decode);
        RootDirectory root = new RootDirectory(directory);
        Path certificateFile = Path.of(requestFile.toString().replaceFirst("\\.csr$", "") + ".crt");
        Path rootFile = requestFile.resolveSibling(RootDirectory.CERTIFICATE_FILE_NAME);
        writeOrCompare(rootFile, root.getAuthority().createRootCertificate());
        ServerCertificate certificate = root.issueCertificate(request, replacing);
        writeOrCompare(certificateFile, certificate.encoded());
        getOut().println("Signed " + describeCertificate(certificate));
        getOut().println("Return " + certificateFile + " and " + rootFile + " to the server's operator.");
    }

    @Command(name = "list", description = "Lists the signed certificates.")
    void listCertificates() throws IOException {
        RootDirectory root = new RootDirectory(directory);
        root.listCertificates()
                .forEach(issued ->
                        getOut().println(describeCertificate(issued) + (root.isRevoked(issued) ? ", revoked" : "")));
    }

    @Command(name = "revoke", description = "Writes a revocation of one key, for \"weft key announce-revocation\".")
    void revokeKey(
            @Parameters(paramLabel = "NAME") String serverName,
            @Option(names = "--generation", required = true, paramLabel = "NUMBER") int generation,
            @Option(names = "--output", required = true, paramLabel = "FILE") Path outputFile)
            throws IOException {
        RootDirectory root = new RootDirectory(directory);
        ServerCertificate certificate = root.listCertificates().stream()
                .filter(issued -> issued.name().equals(serverName) && issued.generation() == generation)
                .findAny()
                .orElseThrow(() -> new ConfigException("no certificate has name " + serverName + " and generation "
                        + generation + "; see \"weft federation list\""));
        TextFiles.requireAbsent(outputFile);
        TextFiles.createPublic(outputFile, root.revokeKey(certificate));
        getOut().println("Wrote the revocation of " + describeCertificate(certificate) + " to " + outputFile);
    }

    private static void writeOrCompare(Path file, byte[] certificate) {
        if (!Files.exists(file)) {
            PemFiles.writeCertificate(file, certificate);
        } else if (!PemFiles.read(file, "certificate", PemFiles.CERTIFICATE, der -> Arrays.equals(der, certificate))) {
            throw new ConfigException(file + " already holds another certificate; move it away and sign again");
        }
    }

    private static String describeCertificate(ServerCertificate certificate) {
        return certificate.name() + ", generation " + certificate.generation() + ", key " + certificate.key();
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}

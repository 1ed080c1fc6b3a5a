package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.dunmore.weft.server.config.HttpsCredentials;
import org.dunmore.weft.server.config.ServerConfig.ClientTls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpsSetupTest {
    private static final String ECDSA = "ec -pkeyopt ec_paramgen_curve:P-256";

    @TempDir
    Path directory;

    @Test
    void readsAChainThatWasPastedWithTrailingSpaces() throws Exception {
        ClientTls issuer = createFiles("issuer", ECDSA);
        ClientTls files = createFiles("leaf", ECDSA + " -CA issuer.crt -CAkey issuer.key");
        String chain = Files.readString(files.certificateFile()) + Files.readString(issuer.certificateFile());
        Files.writeString(files.certificateFile(), "\uFEFF" + chain.replace("\n", "  \r\n"));
        Files.writeString(files.keyFile(), Files.readString(files.keyFile()).replace("\n", "  \r\n"));
        HttpsCredentials credentials = HttpsCredentials.read(files);
        assertThat(credentials.chain())
                .map(certificate -> certificate.getSubjectX500Principal().getName())
                .containsExactly("CN=leaf", "CN=issuer");
        assertThat(credentials.createContext().isServer()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"rsa:2048, rsa:2048", "rsa:2048, " + ECDSA, ECDSA + ", " + ECDSA})
    void refusesTheKeyOfAnotherCertificate(String certificateType, String keyType) throws Exception {
        ClientTls files = new ClientTls(
                createFiles("new", certificateType).certificateFile(),
                createFiles("old", keyType).keyFile());
        assertThatThrownBy(() -> HttpsCredentials.read(files))
                .hasMessageContainingAll("client.tls_key_file", "not the key of the first certificate");
    }

    @Test
    void namesAKeyFormatOrTypeThatItCannotUse() throws Exception {
        ClientTls files = createFiles("https", ECDSA);
        runOpenSsl("pkey -traditional -in https.key -out traditional.key");
        Files.move(directory.resolve("traditional.key"), files.keyFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> HttpsCredentials.read(files)).hasMessageContaining("a block of type EC PRIVATE KEY");
        assertThatThrownBy(() -> HttpsCredentials.read(createFiles("federation", "ed25519")))
                .hasMessageContaining("only RSA and ECDSA");
    }

    @Test
    void doctorWarnsBeforeTheCertificateExpires() throws Exception {
        try (LocalFederation federation = new LocalFederation(directory)) {
            federation.addServer("north");
            federation.editConfig("north", "# tls_certificate_file = \"", "tls_certificate_file = \"../");
            federation.editConfig("north", "# tls_key_file = \"", "tls_key_file = \"../");
            Object[] command = {"doctor", "--config", federation.getConfigFile("north")};
            createFiles("https", ECDSA + " -days 90");
            assertThat(LocalFederation.runCommand(command))
                    .containsPattern("ok +clients +the HTTPS certificate expires");
            createFiles("https", ECDSA + " -days 5");
            assertThat(LocalFederation.runCommand(command))
                    .containsPattern("warning +clients +the HTTPS certificate expires");
        }
    }

    @Test
    void doctorWarnsWhileTheServedCertificateExpiresSoon() throws Exception {
        try (LocalFederation federation = new LocalFederation(directory)) {
            federation.addServer("north");
            federation.stopServer("north");
            federation.editConfig("north", "# tls_certificate_file = \"", "tls_certificate_file = \"../");
            federation.editConfig("north", "# tls_key_file = \"", "tls_key_file = \"../");
            createFiles("https", ECDSA + " -days 2");
            federation.startServer("north");

            createFiles("https", ECDSA + " -days 90");

            assertThat(LocalFederation.runCommand("doctor", "--config", federation.getConfigFile("north")))
                    .containsPattern("warning +clients +.*HTTPS certificate");
        }
    }

    private ClientTls createFiles(String name, String keyOptions) throws Exception {
        runOpenSsl("req -x509 -nodes -subj /CN=%1$s -keyout %1$s.key -out %1$s.crt -newkey %2$s"
                .formatted(name, keyOptions));
        return new ClientTls(directory.resolve(name + ".crt"), directory.resolve(name + ".key"));
    }

    private void runOpenSsl(String arguments) throws Exception {
        Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }
}

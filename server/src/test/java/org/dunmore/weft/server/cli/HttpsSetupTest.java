package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.dunmore.weft.server.config.HttpsCredentials;
import org.dunmore.weft.server.config.ServerConfig;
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
    void renewedCertificateIsServedOnceBothFilesAreValid() throws Exception {
        try (LocalFederation federation = new LocalFederation(directory)) {
            federation.addServer("north");
            federation.stopServer("north");
            federation.editConfig("north", "# tls_certificate_file = \"", "tls_certificate_file = \"../");
            federation.editConfig("north", "# tls_key_file = \"", "tls_key_file = \"../");
            createFiles("https", ECDSA + " -days 2");
            federation.startServer("north");

            int port = ServerConfig.load(federation.getConfigFile("north"))
                    .client()
                    .listen()
                    .getPort();
            ClientTls renewed = createFiles("renewed", ECDSA + " -days 90");

            Files.move(renewed.certificateFile(), directory.resolve("https.crt"), StandardCopyOption.REPLACE_EXISTING);
            assertThat(runOpenSsl("s_client -connect 127.0.0.1:" + port)).containsPattern("subject=CN ?= ?https");
            Files.move(renewed.keyFile(), directory.resolve("https.key"), StandardCopyOption.REPLACE_EXISTING);

            assertThat(runOpenSsl("s_client -connect 127.0.0.1:" + port)).containsPattern("subject=CN ?= ?renewed");
            assertThat(LocalFederation.runCommand("doctor", "--config", federation.getConfigFile("north")))
                    .doesNotContainPattern("warning +clients +.*HTTPS certificate");
        }
    }

    private ClientTls createFiles(String name, String keyOptions) throws Exception {
        runOpenSsl("req -x509 -nodes -subj /CN=%1$s -keyout %1$s.key -out %1$s.crt -newkey %2$s"
                .formatted(name, keyOptions));
        return new ClientTls(directory.resolve(name + ".crt"), directory.resolve(name + ".key"));
    }

    private String runOpenSsl(String arguments) throws Exception {
        Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        process.getOutputStream().close();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}

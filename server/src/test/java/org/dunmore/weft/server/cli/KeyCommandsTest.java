package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.runCommand;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.CertificateRequest;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.TextFiles;
import org.junit.jupiter.api.Test;

class KeyCommandsTest extends FederationFixture {
    @Test
    void secretsArePrivateAndNeverOverwritten() throws Exception {
        for (String name : List.of("root/root.key", "north/server.key", "north/admin.token")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rw-------");
        }
        assertThatThrownBy(() -> runAsRoot("create")).hasMessageContaining("root.key: it already exists");
        assertThatThrownBy(() -> runCommand("init", "north", "--dir", directory.resolve("north")))
                .hasMessageContaining("already exists");
        Files.setPosixFilePermissions(
                directory.resolve("north/server.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> runOn("north", "doctor")).hasMessageContaining("chmod 600");
    }

    @Test
    void namesTheCommandThatCreatesAMissingFile() {
        assertThatThrownBy(() -> runOn("east", "doctor")).hasMessageContainingAll("--config", "weft init");
        runCommand("init", "east", "--dir", directory.resolve("east"));
        assertThatThrownBy(() -> runOn("east", "doctor")).hasMessageContaining("weft federation sign");
    }

    @Test
    void refusesAReplacementForAMisspelledName() {
        runCommand("key", "request", "nroth", "--output", directory.resolve("next"));
        assertThatThrownBy(() -> runAsRoot("sign", "--replace", directory.resolve("next.csr")))
                .hasMessageContaining("nroth has no certificate");
        assertThat(runAsRoot("list")).doesNotContain("nroth");
    }

    @Test
    void refusesOneKeyForTwoNames() throws Exception {
        SigningKey key = SigningKey.generate();
        for (String name : List.of("east", "west")) {
            Files.writeString(
                    directory.resolve(name + ".csr"),
                    PemFiles.encode(KeyRequests.PEM_LABEL, CertificateRequest.encode(name, key)));
        }
        String output = runAsRoot("sign", directory.resolve("east.csr"));
        assertThat(runAsRoot("sign", directory.resolve("east.csr"))).isEqualTo(output);
        assertThatThrownBy(() -> runAsRoot("sign", "--replace", directory.resolve("west.csr")))
                .hasMessageContaining("already certified for east");
        assertThat(directory.resolve("west.crt")).doesNotExist();
    }

    @Test
    void aRevokedServerIsDisconnectedAndReturnsWithANewKey() throws Exception {
        JsonClient bob = addSouth();
        assertThat(runOn("north", "doctor")).contains("connected to 1 of 1", "agrees with the other servers");
        Path revocation = directory.resolve("south.revocation");
        runAsRoot("revoke", "south", "--generation", 1, "--output", revocation);
        assertThat(runAsRoot("list").lines())
                .filteredOn(line -> line.endsWith(", revoked"))
                .singleElement()
                .asString()
                .startsWith("south, generation 1");
        runOn("north", "key", "announce-revocation", revocation);
        waitUntil(() -> runOn("north", "doctor").contains("no connection"));
        TrainingRun.sendMessages(alice, roomId, 1);
        waitUntil(() -> !federation
                .createAdminClient("south")
                .get("/status")
                .get("key_current")
                .booleanValue());
        assertThatThrownBy(() -> runOn("south", "doctor")).hasMessageContaining("generation 1 is revoked or replaced");
        assertThat(getSummary("south")).isNotEqualTo(getSummary("north"));

        runCommand("key", "request", "south", "--output", directory.resolve("south/next"));
        assertThatThrownBy(() -> runAsRoot("sign", directory.resolve("south/next.csr")))
                .hasMessageContaining("--replace");
        assertThat(runAsRoot("sign", "--replace", directory.resolve("south/next.csr")))
                .contains("generation 2");
        federation.stopServer("south");
        federation.editConfig("south", "server.crt", "next.crt");
        assertThatThrownBy(() -> federation.startServer("south"))
                .hasMessageContainingAll("key_file", "does not belong");
        federation.editConfig("south", "server.key", "next.key");
        federation.startServer("south");
        TrainingRun.sendMessages(bob, roomId, 3);
        awaitEqualRooms();
        assertThat(runOn("south", "doctor")).contains("generation 2").doesNotContain("revoked");
    }

    @Test
    void refusesARevocationOfAnotherFederation() {
        ByteWriter bytes = new ByteWriter();
        new CertificateAuthority(SigningKey.generate())
                .revokeKey(SigningKey.generate().getPublicKey())
                .write(bytes);
        Path file = directory.resolve("foreign.revocation");
        TextFiles.createPublic(file, PemFiles.encode(FederationCommand.REVOCATION_LABEL, bytes.toByteArray()));
        assertThatThrownBy(() -> runOn("north", "key", "announce-revocation", file))
                .hasMessageContaining("not signed");
    }

    private String runAsRoot(Object... arguments) {
        return runCommand(
                Stream.concat(Stream.of("federation", "--dir", federation.getRootDirectory()), Stream.of(arguments))
                        .toArray());
    }
}

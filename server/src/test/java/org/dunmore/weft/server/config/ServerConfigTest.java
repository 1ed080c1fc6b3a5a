package org.dunmore.weft.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
    private static final Path FILE = Path.of("/srv/weft.toml");

    @Test
    void defaultsAreSafe() {
        ServerConfig config = ServerConfig.parse(FILE, "");
        assertThat(config.client().registration()).isEqualTo(ServerConfig.Registration.CLOSED);
        assertThat(config.client().rateLimit()).isTrue();
        assertThat(config.admin().listen().getAddress().isLoopbackAddress()).isTrue();
        assertThat(config.dataDirectory()).isEqualTo(Path.of("/srv/data"));
    }

    @Test
    void readsAFileSavedOnWindows(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("weft.toml"),
                "\uFEFF[federation]\r\nlisten = '[::1]:9'\r\nseeds = ['a.example:1']\r\n");
        ServerConfig.Federation federation = ServerConfig.load(file).federation();
        assertThat(federation.listen()).isEqualTo(new InetSocketAddress(InetAddress.ofLiteral("::1"), 9));
        assertThat(federation.seeds()).containsExactly("a.example:1");
    }

    @Test
    void refusesAnEmptyFile(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("weft.toml"), "\n");
        assertThatThrownBy(() -> ServerConfig.load(file)).hasMessageEndingWith("weft.toml is empty");
    }

    @Test
    void rejectsAnArchiveThatEvicts() {
        String text = "[storage]\narchives = ['b.example']\narchive_clients = ['b.example']\n";
        assertThatThrownBy(() -> ServerConfig.parse(FILE, text))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("storage.archives: cannot be combined with storage.archive_clients");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    data_dir = 'x'                          | data_dir: unknown setting
                    client.registation = 'open'             | client.registation: unknown setting
                    client.default_room_version = '11'      | client.default_room_version: expected one of [12, org.dunmore.weft.1, org.dunmore.weft.2, org.dunmore.weft.3]
                    client.registration = 'yes'             | client.registration: expected one of [closed, token, open]
                    client.trusted_proxies = ['proxy.test'] | client.trusted_proxies: expected an IP address
                    client.rate_limit = 'false'             | client.rate_limit: expected true or false
                    federation.uplink_mbit_s = 0            | federation.uplink_mbit_s: expected a number from 0.008
                    federation.uplink_mbit_s = nan          | federation.uplink_mbit_s: expected a number from 0.008
                    federation.uplink_mbit_s = 1e999        | federation.uplink_mbit_s: expected a number from 0.008
                    federation.downlink_mbit_s = '2'        | federation.downlink_mbit_s: expected a number from 0.008
                    client.listen = 8008                    | client.listen: expected a string
                    client.listen = 'camp.example:8008'     | client.listen: expected an IP address
                    client.tls_key_file = 'https.key'       | client.tls_certificate_file: a path is required
                    admin.listen = '127.0.0.1:70000'        | admin.listen: expected host:port
                    admin = 'on'                            | admin: expected a table
                    federation.seeds = 'a:1'                | federation.seeds: expected a list
                    federation.seeds = ['https://a:1']      | federation.seeds: expected host:port
                    federation.addresses = ['0.0.0.0:8448'] | federation.addresses: expected an address that another machine
                    key_file = server.key                   | line 1: invalid TOML
                    key_file\u00a0= 'server.key'            | key_file<NO-BREAK SPACE>= 'server.key'
                    key_file = \u201cserver.key\u201d       | key_file = <LEFT DOUBLE QUOTATION MARK>server.key
                    """)
    void namesTheWrongSetting(String text, String expectedMessage) {
        assertThatThrownBy(() -> ServerConfig.parse(FILE, text))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(FILE.toString())
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void pushGatewayThatCannotBeRequestedIsRefused() {
        assertThatThrownBy(() -> ServerConfig.parse(
                        Path.of("weft.toml"), "[client]\npush_gateways = [\"http://push_gateway:80\"]"))
                .hasMessageContainingAll("push_gateways", "underscore");
    }
}

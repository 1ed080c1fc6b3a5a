package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.Socket;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Test;

class LocalFederationTest extends FederationFixture {
    @Test
    void portOfAStoppedServerStaysReserved() throws Exception {
        ServerConfig config = ServerConfig.load(federation.getConfigFile("north"));
        federation.stopServer("north");

        try (Socket other = new Socket()) {
            assertThatThrownBy(() -> other.bind(config.federation().listen())).isInstanceOf(BindException.class);
        }
        assertThat(federation.startServer("north").getAddresses().federation())
                .isEqualTo(config.federation().listen());
    }
}

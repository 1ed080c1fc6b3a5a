package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The configuration of a real server decides whether a dial that its protocol requests reaches a loopback socket. */
class DialScopeTest {
    @TempDir
    Path directory;

    /** Discards all effects of the node, so the server dials none of its configured addresses. */
    private static final class SingleDial extends ForwardingProtocol {
        private final CompletableFuture<Boolean> isDialed;
        private List<Effect> effects;

        SingleDial(Protocol node, String address, CompletableFuture<Boolean> isDialed) {
            super(node);
            this.isDialed = isDialed;
            effects = List.of(new Effect.Dial(1, address));
        }

        @Override
        public void onDialed(long connectionId, int roundTripMillis) {
            isDialed.complete(true);
        }

        @Override
        public void onClosed(long connectionId) {
            isDialed.complete(false);
        }

        @Override
        public long poll() {
            return Long.MAX_VALUE;
        }

        @Override
        public List<Effect> drainEffects() {
            List<Effect> drained = effects;
            effects = List.of();
            return drained;
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "false, true, true", "false, false, false"})
    void loopbackIsDialedOnlyIfAnOwnAddressOrASeedIsLoopback(
            boolean hasLoopbackAddress, boolean hasLoopbackSeed, boolean isDialExpected) throws Exception {
        try (LocalFederation federation = new LocalFederation(directory);
                ServerSocket target = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            federation.addServer("north");
            federation.stopServer("north");
            String targetAddress = "127.0.0.1:" + target.getLocalPort();
            Path file = federation.getConfigFile("north");
            String lists = "[federation]\naddresses = ['%s']\nseeds = ['%s']"
                    .formatted(
                            hasLoopbackAddress ? targetAddress : "192.0.2.1:8448",
                            hasLoopbackSeed ? targetAddress : "192.0.2.2:8448");
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replaceAll("127\\.0\\.0\\.1:\\d+", "127.0.0.1:0")
                            .replaceAll("(?m)^(addresses|seeds) = .*$", "")
                            .replace("[federation]", lists));
            CompletableFuture<Boolean> isDialed = new CompletableFuture<>();

            try (var _ = Server.start(
                    ServerConfig.load(file),
                    new SystemTime(),
                    (node, _) -> new SingleDial(node, targetAddress, isDialed))) {
                assertThat(isDialed.get(60, TimeUnit.SECONDS)).isEqualTo(isDialExpected);
            }
        }
    }
}

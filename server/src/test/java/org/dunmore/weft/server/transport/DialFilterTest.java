package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The name service is a table, and no socket is opened. */
class DialFilterTest {
    private static final Map<String, List<String>> RECORDS = Map.of(
            "loopback.test", List.of("127.0.1.1"),
            "public.test", List.of("192.0.2.1"),
            "mixed.test", List.of("127.0.0.1", "192.0.2.2"));

    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();

    @AfterEach
    void releaseLookups() {
        testEnd.complete(null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "127.0.0.1",
                "127.9.9.9",
                "0.0.0.0",
                "[::1]",
                "[::]",
                "[::ffff:127.0.0.1]",
                "loopback.test",
                "169.254.1.1",
                "[fe80::1]"
            })
    void descriptorOfARemoteServerCausesNoDialToALocalScope(String host) {
        assertThatThrownBy(() -> resolveHost(host, "10.0.0.1:8448", "public.test:8448", "unknown.test:8448"))
                .hasCauseInstanceOf(DialFilter.RefusedAddressException.class);
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.2, 127.0.0.1",
        "[::1], 127.0.0.1",
        "127.0.0.1, loopback.test",
        "loopback.test, loopback.test",
        "169.254.1.1, 169.254.1.2",
        "10.0.0.2, public.test",
        "192.168.1.1, 127.0.0.1",
        "public.test, 10.0.0.1"
    })
    void federationOnLoopbackOrPrivateAddressesIsDialed(String host, String configuredHost) {
        assertThat(resolveHost(host, "blocked.test:8448", configuredHost + ":8448"))
                .hasSize(1);
    }

    @Test
    void loopbackDoesNotPermitLinkLocalAddresses() {
        assertThatThrownBy(() -> resolveHost("169.254.1.1", "127.0.0.1:8448"))
                .hasCauseInstanceOf(DialFilter.RefusedAddressException.class);
    }

    @Test
    void routableAddressOfAHostWaitsForNoOtherLookup() {
        assertThat(resolveHost("mixed.test", "blocked.test:8448")).containsExactly("192.0.2.2");
    }

    private List<String> resolveHost(String host, String... configuredAddresses) {
        return new DialFilter(
                        new AddressResolver(this::lookUpHost, new KnownAddresses(new MemoryStore(), Runnable::run)),
                        List.of(configuredAddresses))
                .resolveAddress(host + ":9").orTimeout(30, TimeUnit.SECONDS).join().stream()
                        .map(target -> target.getAddress().getHostAddress())
                        .toList();
    }

    private InetAddress[] lookUpHost(String host) throws UnknownHostException {
        if (host.equals("blocked.test")) {
            testEnd.join();
        }
        List<String> literals = RECORDS.get(host);
        if (literals == null) {
            throw new UnknownHostException(host);
        }
        return literals.stream().map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
    }
}

package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Concurrent password checks. */
@Tag("slow")
@Tag("uncontended")
class LoginQueueTest {
    private static final String PASSWORD = "correct horse";

    private final ApiFixture server = new ApiFixture("a.test");

    @BeforeEach
    void createUser() {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("amal", PASSWORD))
                .join();
    }

    @Test
    void floodFromOneAddressNeitherRefusesNorDelaysAnother() {
        CompletableFuture<Void> gate = blockEventLoop();
        List<CompletableFuture<Reply>> flood = startLogins("nobody", "wrong", 300);
        var _ = ApiFixture.submitToLoop(() -> {
            server.clientAddress = InetAddress.ofLiteral("192.0.2.1");
            return CompletableFuture.completedFuture(null);
        });
        CompletableFuture<Long> earlierCheckCount = startLogins("amal", PASSWORD, 1)
                .getFirst()
                .thenApply(reply -> {
                    reply.assertOk();
                    return flood.stream()
                            .filter(login -> login.isDone() && login.join().status() == 403)
                            .count();
                });
        gate.complete(null);

        assertThat(earlierCheckCount.join()).isLessThan(5);
        assertThat(flood).extracting(login -> login.join().status()).containsOnly(403, 429);
    }

    @Test
    void concurrentCorrectLoginsAreNotFailuresButWrongOnesAre() {
        server.restartServer(ServerConfig.Registration.CLOSED, true);

        assertThat(runConcurrentLogins(PASSWORD)).containsOnly(200);
        assertThat(runConcurrentLogins("wrong"))
                .containsOnly(403, 429)
                .filteredOn(status -> status == 403)
                .hasSize(10);
    }

    private List<Integer> runConcurrentLogins(String password) {
        CompletableFuture<Void> gate = blockEventLoop();
        List<CompletableFuture<Reply>> logins = startLogins("amal", password, 20);
        gate.complete(null);
        return logins.stream().map(login -> login.join().status()).toList();
    }

    /** Holds the event loop until the result is completed, so that all requests precede the first hash's result. */
    private static CompletableFuture<Void> blockEventLoop() {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        var _ = ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(gate.join()));
        return gate;
    }

    private List<CompletableFuture<Reply>> startLogins(String user, String password, int count) {
        String body = "{'type':'m.login.password','user':'%s','password':'%s'}".formatted(user, password);
        return Stream.generate(() -> server.getAnonymousUser().startRequest("POST", "/login", body))
                .limit(count)
                .toList();
    }
}

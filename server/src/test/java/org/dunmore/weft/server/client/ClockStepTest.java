package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.server.config.ServerConfig.Registration;
import org.junit.jupiter.api.Test;

/** Steps of the wall clock, such as a boot at 1970. */
class ClockStepTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final ApiFixture server = new ApiFixture("a.test");

    @Test
    void tokenIsRefusedWhileTheClockPrecedesItsCreation() {
        String token = createToken();
        server.wallClockOffsetMillis = -server.nowMillis;
        server.restartServer(Registration.TOKEN, false);
        assertThat(isValid(token)).isFalse();

        server.wallClockOffsetMillis = 0;
        assertThat(isValid(token)).isTrue();
    }

    @Test
    void tokenExpiresByTheUptimeAndStaysExpired() {
        String token = createToken();
        server.nowMillis += 48 * HOUR_MILLIS;
        server.wallClockOffsetMillis = -24 * HOUR_MILLIS;
        assertThat(isValid(token)).isFalse();

        server.restartServer(Registration.TOKEN, false);
        assertThat(isValid(token)).isFalse();
    }

    @Test
    void oldestLoginIsDeletedAfterABackwardStep() {
        ApiFixture.User first = server.toUser(server.getAnonymousUser()
                .post("/register", "{'username':'amal','password':'correct horse','auth':{'type':'m.login.dummy'}}"));
        List<ApiFixture.User> sessions = IntStream.range(0, 101)
                .mapToObj(index -> {
                    server.nowMillis++;
                    server.wallClockOffsetMillis = index < 99 ? 0 : -HOUR_MILLIS;
                    return server.toUser(server.logIn("amal", "correct horse"));
                })
                .toList();

        first.get("/account/whoami").assertError(401, "M_UNKNOWN_TOKEN");
        sessions.getFirst().get("/account/whoami").assertError(401, "M_UNKNOWN_TOKEN");
        sessions.stream()
                .skip(1)
                .forEach(session -> session.get("/account/whoami").assertOk());
    }

    private String createToken() {
        server.restartServer(Registration.TOKEN, false);
        return server.api.getRegistrationTokens().createToken(5, 48 * HOUR_MILLIS);
    }

    private boolean isValid(String token) {
        return server.getAnonymousUser()
                .get("/_matrix/client/v1/register/m.login.registration_token/validity?token=" + token)
                .assertOk()
                .get("valid")
                .booleanValue();
    }
}

package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LoginTest {
    private static final String PASSWORD = "correct horse";
    private static final String AUTH = "'auth':{'type':'m.login.password','password':'" + PASSWORD + "'}";

    private final ApiFixture server = new ApiFixture("a.test");

    @BeforeEach
    void createUser() {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("amal", PASSWORD))
                .join();
    }

    @Test
    void tokenSurvivesARestartAndTheStoreHoldsNoSecret() {
        User user = server.toUser(server.logIn("@Amal:a.test", PASSWORD));
        server.restartServer();
        user.get("/account/whoami").assertOk();
        server.getAnonymousUser()
                .get("/_matrix/client/r0/account/whoami?access_token=" + user.accessToken)
                .assertOk();
        assertThat(server.dumpStore()).contains("argon2id").doesNotContain(user.accessToken, PASSWORD);
    }

    @Test
    void wrongCredentialsAreRefused() {
        server.logIn("amal", "wrong").assertError(403, "M_FORBIDDEN");
        server.logIn("@amal:b.test", PASSWORD).assertError(403, "M_FORBIDDEN");
        server.getAnonymousUser().post("/login", "{'type':'m.login.token'}").assertError(400, "M_UNKNOWN");
        server.getAnonymousUser().get("/account/whoami").assertError(401, "M_MISSING_TOKEN");
        server.getAnonymousUser().get("/account/whoami?access_token=x").assertError(401, "M_UNKNOWN_TOKEN");
    }

    @Test
    void logoutTokenEndsItsLoginAndAuthenticatesNothing() {
        String path = "/_weft/client/v1/logout";
        User first = logIn();
        User second = logIn();
        String token = first.get(path).getString("logout_token");
        User anonymous = server.getAnonymousUser();
        anonymous
                .get("/account/whoami?access_token=" + URLEncoder.encode(token, UTF_8))
                .assertError(401, "M_UNKNOWN_TOKEN");
        anonymous.post(path, "{'logout_token':'other'}").assertError(401, "M_UNKNOWN_TOKEN");

        anonymous.post(path, "{'logout_token':'" + token + "'}").assertOk();

        first.get("/account/whoami").assertError(401, "M_UNKNOWN_TOKEN");
        second.get("/account/whoami").assertOk();
    }

    @Test
    void logoutRevokesOneTokenOrAll() {
        User first = logIn();
        User second = logIn();
        User third = logIn();
        first.post("/logout", "").assertBody("{}");
        first.get("/devices").assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(second.get("/devices").assertOk().get("devices")).hasSize(2);
        second.post("/logout/all", "").assertOk();
        third.get("/devices").assertError(401, "M_UNKNOWN_TOKEN");
    }

    @Test
    void loginOnAKnownDeviceReplacesItsToken() {
        String body = "{'type':'m.login.password','user':'amal','password':'" + PASSWORD + "','device_id':'PHONE'}";
        User first = server.toUser(server.getAnonymousUser().post("/login", body));
        first.put("/devices/PHONE", "{'display_name':'Old phone'}").assertOk();
        User second = server.toUser(server.getAnonymousUser().post("/login", body));
        first.get("/devices").assertError(401, "M_UNKNOWN_TOKEN");
        second.get("/devices")
                .assertBody("{'devices':[{'device_id':'PHONE','display_name':'Old phone',"
                        + "'last_seen_ip':null,'last_seen_ts':null}]}");
    }

    @Test
    void deletingADeviceNeedsThePassword() {
        User user = logIn();
        User other = logIn();
        String path = "/devices/" + other.get("/account/whoami").getString("device_id");
        assertThat(user.delete(path, "").status()).isEqualTo(401);
        user.delete(path, "{'auth':{'type':'m.login.password','password':'wrong'}}")
                .assertError(401, "M_FORBIDDEN");
        other.get(path).assertOk();
        user.delete(path, "{" + AUTH + "}").assertOk();
        other.get(path).assertError(401, "M_UNKNOWN_TOKEN");
        user.get(path).assertError(404, "M_NOT_FOUND");
    }

    @Test
    void passwordChangeAndResetLogOutDevices() {
        User user = logIn();
        User other = logIn();
        user.post("/account/password", "{'new_password':'second password'," + AUTH + "}")
                .assertOk();
        user.get("/devices").assertOk();
        other.get("/devices").assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(other.get("/devices").body().has("org.dunmore.weft.password_changed"))
                .isTrue();
        server.logIn("amal", PASSWORD).assertError(403, "M_FORBIDDEN");

        ApiFixture.submitToLoop(() -> server.api.getAccounts().resetPassword("amal", "third password"))
                .join();
        user.get("/devices").assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(user.get("/devices").body().has("org.dunmore.weft.password_changed"))
                .isFalse();
        server.logIn("amal", "third password").assertOk();
    }

    @Test
    void failedLoginsAreRateLimited() {
        server.restartServer(ServerConfig.Registration.CLOSED, true);
        for (int attempt = 0; attempt < 10; attempt++) {
            server.logIn("amal", "wrong").assertError(403, "M_FORBIDDEN");
        }
        Reply refusal = server.logIn("amal", PASSWORD);
        refusal.assertError(429, "M_LIMIT_EXCEEDED");
        server.nowMillis += refusal.body().get("retry_after_ms").longValue();
        server.logIn("amal", PASSWORD).assertOk();
        server.logIn("amal", PASSWORD).assertOk();
    }

    @Test
    void failedLoginsDelayOtherAddressesOnlyIfTenAddressesFail() {
        server.restartServer(ServerConfig.Registration.CLOSED, true);
        for (int addressIndex = 1; addressIndex <= 10; addressIndex++) {
            server.clientAddress = InetAddress.ofLiteral("192.0.2." + addressIndex);
            server.logIn("amal", PASSWORD).assertOk();
            for (int attempt = 0; attempt < 10; attempt++) {
                server.logIn("amal", "wrong").assertError(403, "M_FORBIDDEN");
            }
            server.logIn("amal", "wrong").assertError(429, "M_LIMIT_EXCEEDED");
        }
        server.clientAddress = InetAddress.ofLiteral("192.0.2.11");
        server.logIn("amal", "wrong").assertError(429, "M_LIMIT_EXCEEDED");
    }

    @Test
    void loginErrorsDoNotRevealWhetherAUserExists() {
        for (String password : List.of("wrong", "", "x".repeat(513))) {
            assertThat(server.logIn("nobody", password)).isEqualTo(server.logIn("amal", password));
        }
    }

    @Test
    void concurrentPasswordChangeCannotUndoAReset() {
        CompletableFuture<Reply> change =
                logIn().startRequest("POST", "/account/password", "{'new_password':'stolen password'," + AUTH + "}");
        ApiFixture.submitToLoop(() -> server.api.getAccounts().resetPassword("amal", "reset password"))
                .join();
        change.join();
        server.logIn("amal", "reset password").assertOk();
    }

    @Test
    void incompleteRequestsAreRefused() {
        User user = logIn();
        user.put("/devices/UNKNOWN", "{}").assertError(404, "M_NOT_FOUND");
        user.post("/delete_devices", "{" + AUTH + "}").assertError(400, "M_MISSING_PARAM");
        user.put("/profile/" + user.id + "/displayname", "{}").assertError(400, "M_MISSING_PARAM");
        server.getAnonymousUser().post("/register?kind=other", "{}").assertError(403, "M_FORBIDDEN");
    }

    private User logIn() {
        return server.toUser(server.logIn("amal", PASSWORD));
    }
}

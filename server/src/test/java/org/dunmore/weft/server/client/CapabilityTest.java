package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

class CapabilityTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");

    @Test
    void startUpRequestsOfRealClientsSucceed() {
        assertThat(amal.get("/_matrix/client/versions")
                        .assertOk()
                        .get("versions")
                        .toString())
                .contains("\"v1.1\"");
        assertThat(amal.get("/login").assertOk().at("/flows/0/type").stringValue())
                .isEqualTo("m.login.password");
        assertThat(amal.get("/_matrix/client/r0/pushrules/").assertOk().has("global"))
                .isTrue();
        assertThat(amal.get("/capabilities")
                        .assertOk()
                        .at("/capabilities/m.room_versions/default")
                        .stringValue())
                .isEqualTo("org.dunmore.weft.3");
        amal.post("/keys/query", "{}").assertError(400, "M_MISSING_PARAM");
        amal.post("/keys/query", "{'device_keys':{'@amal:a.test':{}}}").assertError(400, "M_BAD_JSON");
        amal.post("/keys/query", "{'device_keys':{'@amal:a.test':[]}}")
                .assertBody(
                        "{'device_keys':{'@amal:a.test':{}},'failures':{},'master_keys':{},'self_signing_keys':{},'user_signing_keys':{}}");
        amal.get("/account/3pid").assertBody("{'threepids':[]}");
        amal.get("/room_keys/version").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void noPushGatewayIsAllowedByDefault() {
        amal.get("/.well-known/matrix/client").assertBody("{'m.homeserver':{'base_url':'http://a.test'}}");
        amal.get("/pushers").assertBody("{'pushers':[]}");
        amal.post("/pushers/set", "{}").assertError(400, "M_MISSING_PARAM");
        amal.post(
                        "/pushers/set",
                        "{'kind':'http','app_id':'a','pushkey':'k','data':{'url':'https://push.test/_matrix/push/v1/notify'}}")
                .assertError(403, "M_FORBIDDEN");
    }

    @Test
    void webClientServesNoOtherResource() {
        for (String name : List.of("missing.js", "..%2Fsimplelogger.properties", "..%2Fweb%2Fmain.js")) {
            amal.get("/_weft/web/version/" + name).assertError(404, "M_NOT_FOUND");
            amal.get("/_weft/crypto/1.2.3/" + name).assertError(404, "M_NOT_FOUND");
            amal.get("/_weft/web/version/%2E%2E/" + name).assertError(404, "M_NOT_FOUND");
        }
    }
}

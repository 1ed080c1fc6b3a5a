package org.dunmore.weft.server.client;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import tools.jackson.databind.JsonNode;

/** A login that has uploaded identity keys, and that keeps its sync token. */
final class TestDevice {
    static final String ENCRYPTION = "{'algorithm':'m.megolm.v1.aes-sha2'}";
    static final String ENCRYPTED_STATE = "'initial_state':[{'type':'m.room.encryption','content':" + ENCRYPTION + "}]";

    final String id;
    User user;
    String syncToken = "";

    TestDevice(User user) {
        this.user = user;
        id = user.get("/account/whoami").getString("device_id");
        user.post("/keys/upload", "{'device_keys':" + addSignatures(renderIdentity(), "{}") + "}")
                .assertOk();
        readSync();
    }

    static String addSignatures(String object, String signatures) {
        return "{'signatures':" + signatures + "," + object.substring(1);
    }

    /** Returns canonical JSON, in single quotes. */
    String renderIdentity() {
        return "{'algorithms':[],'device_id':'%s','keys':{'ed25519:%s':'key'},'user_id':'%s'}"
                .formatted(id, id, user.id);
    }

    void switchServer(ApiFixture server) {
        user = server.new User(user.id, user.accessToken);
    }

    /** {@code property} is {@code one_time_keys} or {@code fallback_keys}. */
    Reply uploadKeys(String property, String... keys) {
        return user.post(
                "/keys/upload",
                Stream.of(keys)
                        .map(key -> "'signed_curve25519:%s':{'key':'%s'}".formatted(key, key))
                        .collect(Collectors.joining(",", "{'" + property + "':{", "}}")));
    }

    /** Returns an empty string if {@code target} has no key. */
    String claimKey(TestDevice target) {
        return user.post(
                        "/keys/claim",
                        "{'one_time_keys':{'%s':{'%s':'signed_curve25519'}}}".formatted(target.user.id, target.id))
                .assertOk()
                .findPath("key")
                .stringValue("");
    }

    JsonNode queryKeys(String userId) {
        return user.post("/keys/query", "{'device_keys':{'" + userId + "':[]}}").assertOk();
    }

    /** {@code text} is also the transaction ID. */
    void sendMessage(TestDevice target, String text) {
        user.put(
                        "/sendToDevice/m.test/" + text,
                        "{'messages':{'%s':{'%s':{'text':'%s'}}}}".formatted(target.user.id, target.id, text))
                .assertOk();
    }

    JsonNode readSync() {
        JsonNode response = user.get("/sync?since=" + syncToken).assertOk();
        syncToken = response.get("next_batch").stringValue();
        return response;
    }

    List<String> readMessages() {
        return readSync().path("to_device").findValuesAsString("text");
    }

    List<String> readDeviceList(String name) {
        return readSync()
                .path("device_lists")
                .path(name)
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
    }
}

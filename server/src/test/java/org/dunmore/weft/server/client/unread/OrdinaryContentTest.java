package org.dunmore.weft.server.client.unread;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.fixture.TestServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrdinaryContentTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'msgtype':'m.text','body':'Stop. No water','m.mentions':{}}",
                "{'body':'a','msgtype':'m.emote','count':5}",
                "{'algorithm':'m.megolm.v1.aes-sha2','ciphertext':'AA'}"
            })
    void contentOfCommonClientsIsOrdinary(String content) {
        assertThat(OrdinaryContent.isOrdinary(TestServer.toJson(content))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'msgtype':'m.notice'}",
                "{'msgtype':'M.NOTICE'}",
                "{'msgtype':'m.\\u006eotice'}",
                "{'m.mentions':{ 'room':true}}",
                "{'m.relates_to':{'rel_type':'m.thread'}}",
                "{'org.dunmore.weft.keeps_unread':true}"
            })
    void contentThatMayChangeACountIsNotOrdinary(String content) {
        assertThat(OrdinaryContent.isOrdinary(TestServer.toJson(content))).isFalse();
    }
}

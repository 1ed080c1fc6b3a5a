package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The notices and highlights among a user's unread messages from another server. */
class NotificationCountTest {
    private static final String NOTICE = "{'msgtype':'m.notice','body':'text'}";
    private static final String MENTION = "{'msgtype':'m.text','body':'text','m.mentions':{'user_ids':['@bo:b.test']}}";
    private static final int BLOCK_CAPACITY = 1024;

    private final ApiFixture north = new ApiFixture("a.test");
    private final ApiFixture south = new ApiFixture("b.test");
    private final User owner = north.registerUser("owner");
    private final User member = north.registerUser("member");
    private final User bo = south.registerUser("bo");
    private final String roomId = owner.createRoom("{'preset':'public_chat'}");
    private int sentCount;

    @BeforeEach
    void joinRoom() {
        member.joinRoom(roomId).assertOk();
        south.pullFrom(north, roomId);
        bo.joinRoom(roomId).assertOk();
        north.pullFrom(south, roomId);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            false | 0 | 0 | 1 | {'msgtype':'m.notice','body':'text'}
            false | 0 | 0 | 1 | {'msgtype':'m.notice','m.mentions':{'user_ids':['@bo:b.test']}}
            false | 1 | 1 | 0 | {'msgtype':'m.text','m.mentions':{'user_ids':[7,'x','@bo:b.test','@bo:b.test']}}
            false | 1 | 0 | 0 | {'msgtype':'m.text','m.mentions':{'user_ids':['@owner:a.test','@cy:b.test']}}
            false | 1 | 0 | 0 | {'msgtype':7,'m.mentions':{'user_ids':{'a':'@bo:b.test'},'room':'true'}}
            false | 1 | 0 | 0 | {'msgtype':'m.text','m.mentions':{'room':true}}
            true  | 1 | 1 | 0 | {'msgtype':'m.text','m.mentions':{'room':true}}
            """)
    void countsFollowThePredefinedPushRules(
            boolean isFromOwner, int notificationCount, int highlightCount, int noticeCount, String content) {
        sendMessage(isFromOwner ? owner : member, content);

        assertCounts(notificationCount, highlightCount, noticeCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0 | 0 | send/m.room.message/t   | {<edit>}
            1 | 1 | send/m.room.message/t   | {<edit>,<mention>}
            1 | 1 | send/m.room.message/t   | {<edit>,'m.mentions':{'room':true}}
            0 | 0 | send/m.room.message/t   | {<edit>,'m.new_content':{<mention>}}
            0 | 0 | send/m.room.message/t   | {<edit>,<mention>,'msgtype':'m.notice'}
            1 | 0 | send/m.room.encrypted/t | {}
            0 | 0 | send/m.sticker/t        | {}
            1 | 1 | send/m.sticker/t        | {<mention>}
            0 | 0 | send/m.sticker/t        | {'m.mentions':{'user_ids':'@bo:b.test'}}
            1 | 1 | send/m.reaction/t       | {<mention>}
            1 | 0 | send/m.call.invite/t    | {}
            0 | 0 | send/m.call.invite/t    | {<edit>}
            1 | 1 | state/m.room.tombstone  | {}
            0 | 0 | state/m.room.tombstone/x | {}
            0 | 0 | send/m.room.tombstone/t | {}
            1 | 1 | state/m.room.topic      | {<mention>}
            1 | 0 | state/m.room.message    | {}
            0 | 0 | state/m.room.member/@owner:a.test | {'membership':'join',<mention>}
            """)
    void everyEventTypeFollowsThePushRules(int notificationCount, int highlightCount, String path, String template) {
        String originalId = sendMessage(owner, MENTION);
        assertCounts(1, 1, 0);
        bo.post("/rooms/" + roomId + "/receipt/m.read/" + originalId, "{}").assertOk();
        String filter = URLEncoder.encode("{\"room\":{\"timeline\":{\"types\":[]}}}", UTF_8);
        String since = bo.get("/sync").getString("next_batch");
        String content = template.replace("<mention>", "'m.mentions':{'user_ids':['@bo:b.test','@owner:a.test']}")
                .replace("<edit>", "'m.relates_to':{'rel_type':'m.replace','event_id':'" + originalId + "'}");

        owner.put("/rooms/" + roomId + "/" + path, content).assertOk();

        assertCounts(notificationCount, highlightCount, 0);
        assertThat(bo.get("/sync?since=" + since + "&filter=" + filter)
                        .assertOk()
                        .findPath("notification_count")
                        .intValue(0))
                .isEqualTo(notificationCount);
        assertThat(owner.get("/sync").assertOk().findPath("notification_count").intValue())
                .isZero();
    }

    @Test
    void mentionInAnEditIsReadWithTheThreadOfItsMessage() {
        String relation = "'m.relates_to':{'rel_type':'%s','event_id':'%s'}";
        String rootId = sendMessage(owner, NOTICE);
        String replyId = sendMessage(owner, "{" + relation.formatted("m.thread", rootId) + "}");
        String editId =
                sendMessage(owner, "{'m.mentions':{'room':true}," + relation.formatted("m.replace", replyId) + "}");
        assertCounts(2, 1, 1);

        bo.post("/rooms/" + roomId + "/receipt/m.read/" + editId, "{'thread_id':'" + rootId + "'}")
                .assertOk();

        assertCounts(0, 0, 1);
    }

    @Test
    void redactionAndReceiptEndAHighlight() {
        String firstId = sendMessage(owner, MENTION);
        String secondId = sendMessage(owner, MENTION);
        assertCounts(2, 2, 0);

        owner.put("/rooms/" + roomId + "/redact/" + secondId + "/1", "{}").assertOk();
        assertCounts(1, 1, 0);

        bo.post("/rooms/" + roomId + "/receipt/m.read/" + firstId, "{}").assertOk();
        assertCounts(0, 0, 0);
    }

    @Test
    void storedBlocksKeepTheCountsAndThoseOfFormat5AreRebuilt() {
        sendMessage(owner, NOTICE);
        for (int index = 0; index < BLOCK_CAPACITY; index++) {
            sendMessage(owner, MENTION);
        }
        assertCounts(BLOCK_CAPACITY, BLOCK_CAPACITY, 1);
        ApiFixture.runOnLoop(south::restartServer);
        assertCounts(BLOCK_CAPACITY, BLOCK_CAPACITY, 1);

        // The hash of no seals, and then no messages and three empty maps.
        byte[] emptyBlock = new byte[Long.BYTES + 4];
        byte[] key = Table.MESSAGE_BLOCKS.createKey(south.getRoom(roomId).getNumber(), 0);
        ApiFixture.runOnLoop(() -> {
            south.store.put(key, emptyBlock);
            south.restartServer();
        });
        assertCounts(BLOCK_CAPACITY, BLOCK_CAPACITY, 1);
    }

    private String sendMessage(User sender, String content) {
        return sender.put("/rooms/" + roomId + "/send/m.room.message/" + sentCount++, content)
                .getString("event_id");
    }

    private void assertCounts(int notificationCount, int highlightCount, int noticeCount) {
        south.pullFrom(north, roomId);
        JsonNode counts =
                bo.get("/sync").assertOk().at("/rooms/join").required(roomId).required("unread_notifications");
        assertThat(new int[] {
                    counts.required("notification_count").intValue(),
                    counts.required("highlight_count").intValue(),
                    counts.path("org.dunmore.weft.notice_count").intValue(0)
                })
                .containsExactly(notificationCount, highlightCount, noticeCount);
    }
}

package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.server.storage.StoredRows;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 could store a report of an invite whose content exceeds {@link Invite#MAX_CONTENT_BYTES}. */
class UnreadableInviteTest extends FederationFixture {
    @Test
    void verifyReportsTheRowAndTheNextStartDeletesIt() throws Exception {
        federation.stopServer("north");
        EventBody create = new EventBody(
                "@a:hostile.test",
                EventTypes.CREATE,
                "",
                " ".repeat(Invite.MAX_CONTENT_BYTES + 1).getBytes(UTF_8));
        Invite invite = new Invite(new RoomId(EventId.ZERO), EventId.ZERO, List.of(create));
        StoredRows.putValue(
                directory.resolve("north/data"),
                Table.INVITE_REPORTS.startKey().writeByte(0).writeString("@a:b").toByteArray(),
                new ByteWriter()
                        .writeString("hostile.test")
                        .writeLong(1)
                        .writeBoolean(false)
                        .writeBytes(MessageCodec.encode(new InviteReport(invite, 0, EventId.ZERO, 0)))
                        .toByteArray());

        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContainingAll("invite", "hostile.test");

        federation.startServer("north");
        TrainingRun.sendMessages(alice, roomId, 1);
        federation.stopServer("north");
        assertThat(runOn("north", "verify")).contains("in 1 rooms");
    }
}

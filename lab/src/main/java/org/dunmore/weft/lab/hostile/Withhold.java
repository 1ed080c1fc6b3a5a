package org.dunmore.weft.lab.hostile;

import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Takes every event and passes none on, in all rooms. It reports its streams as caught up and announces nothing. As a home, it confirms batches and keeps them. */
final class Withhold implements Attack {
    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        return switch (message) {
            case PackChunk _, Message.DirectPack _, Announce _ -> false;
            case Message.Mailbox(MailboxMessage body) ->
                !(body instanceof MailboxMessage.SignedBatch
                        || body instanceof MailboxMessage.SignedReceipt
                        || body instanceof MailboxMessage.RecordList);
            default -> true;
        };
    }
}

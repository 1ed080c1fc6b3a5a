package org.dunmore.weft.lab.hostile;

import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Takes every event and passes none on, in all rooms. It reports its streams as caught up and announces nothing. */
final class Withhold implements Attack {
    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        return !(message instanceof PackChunk || message instanceof Message.DirectPack || message instanceof Announce);
    }
}

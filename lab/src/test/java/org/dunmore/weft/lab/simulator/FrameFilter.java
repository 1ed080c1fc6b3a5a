package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** Replaces selected messages to a server by a {@code Ping}, as if the server had acknowledged and discarded them. */
public final class FrameFilter {
    private Predicate<Message> discarded = _ -> false;

    /** Applies from the next start of {@code server}. */
    public FrameFilter(SimulatedServer server) {
        server.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public void onFrame(long connectionId, byte[] frame) {
                super.onFrame(
                        connectionId,
                        discarded.test(MessageCodec.decode(frame)) ? MessageCodec.encode(new Message.Ping()) : frame);
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects();
            }

            @Override
            public long poll() {
                return delegate.poll();
            }
        });
    }

    public void discardMessages(Predicate<Message> predicate) {
        discarded = predicate;
    }
}

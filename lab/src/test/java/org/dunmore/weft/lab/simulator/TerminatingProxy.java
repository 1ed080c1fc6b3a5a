package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.peer.Peer;

/**
 * A proxy that terminates TCP in front of a server, as a satellite modem does. It answers each dial at once, also in a cut,
 * and forwards the start of TLS when its own dial has connected.
 */
final class TerminatingProxy extends ForwardingProtocol {
    private static final int ROUND_TRIP_MILLIS = 1;

    /** The dials that the proxy has answered and the peer has not. */
    private final Set<Long> pendingDialIds = new HashSet<>();

    private final Set<Long> heldHandshakeIds = new HashSet<>();
    private final List<Effect> effects = new ArrayList<>();

    private TerminatingProxy(Protocol delegate) {
        super(delegate);
    }

    static void install(SimulatedServer server) {
        server.setProtocolWrapper(process -> new TerminatingProxy(process.getNode()));
    }

    @Override
    public void onDialed(long connectionId, int roundTripMillis) {
        if (!pendingDialIds.remove(connectionId)) {
            super.onDialed(connectionId, roundTripMillis);
        } else if (heldHandshakeIds.remove(connectionId)) {
            effects.add(new Effect.Secure(connectionId));
        }
    }

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        return super.onAccepted(certificate, ROUND_TRIP_MILLIS, handshakeMillis);
    }

    @Override
    public long poll() {
        long delayMillis = delegate.poll();
        for (Effect effect : delegate.drainEffects()) {
            if (effect instanceof Effect.Secure(long id) && pendingDialIds.contains(id)) {
                heldHandshakeIds.add(id);
                continue;
            }
            effects.add(effect);
            if (effect instanceof Effect.Dial(long id, String address)
                    && !address.startsWith(Peer.RELAY_ADDRESS_PREFIX)) {
                pendingDialIds.add(id);
                delegate.onDialed(id, ROUND_TRIP_MILLIS);
                delayMillis = 0;
            }
        }
        return delayMillis;
    }

    @Override
    public List<Effect> drainEffects() {
        List<Effect> drained = List.copyOf(effects);
        effects.clear();
        return drained;
    }
}

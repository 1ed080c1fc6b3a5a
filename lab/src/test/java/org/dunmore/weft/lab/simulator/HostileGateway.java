package org.dunmore.weft.lab.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.RelayMessage;

/** A server that is honest in its rooms, and mistreats the data of the circuits that it forwards. */
final class HostileGateway extends ForwardingProtocol {
    private static final long POLL_MILLIS = 50;

    /** Covers the handshake and the first messages of a circuit. */
    private static final int SPARED_BYTES = 1500;

    enum Behavior {
        /** Forwards nothing. */
        DROP,
        /** Forwards each circuit's first bytes only. */
        STALL,
        /** Delays what follows them by 4 s in each direction, which no timeout of a connection notices. */
        DELAY,
        /** Forwards each circuit at 10 kB/s. */
        THROTTLE,
        /** Closes each circuit after its first bytes. */
        CLOSE
    }

    private record CircuitKey(long connectionId, int circuitId) {}

    private record HeldFrame(Effect.Send send, long dueMillis) {}

    private final ServerProcess process;
    private final Behavior behavior;
    private final Map<CircuitKey, Integer> byteCounts = new HashMap<>();
    private final Map<CircuitKey, ArrayDeque<HeldFrame>> heldFrames = new LinkedHashMap<>();

    HostileGateway(ServerProcess process, Behavior behavior) {
        super(process.getNode());
        this.process = process;
        this.behavior = behavior;
    }

    @Override
    public long poll() {
        return Math.min(POLL_MILLIS, delegate.poll());
    }

    /** The socket's reports would count the held frames twice, so {@link #drainEffects} reports all frames. */
    @Override
    public void onWritten(long connectionId, int frameBytes) {}

    @Override
    public List<Effect> drainEffects() {
        List<Effect> effects = new ArrayList<>();
        for (Effect effect : delegate.drainEffects()) {
            if (effect instanceof Effect.Send send) {
                delegate.onWritten(send.connectionId(), send.frame().length);
            }
            if (effect instanceof Effect.Send send
                    && MessageCodec.decode(send.frame()) instanceof Message.Relay(RelayMessage.Data data)) {
                handleData(send, data, effects);
            } else {
                effects.add(effect);
            }
        }
        for (ArrayDeque<HeldFrame> queue : heldFrames.values()) {
            while (!queue.isEmpty() && queue.element().dueMillis <= process.getMonotonicMillis()) {
                effects.add(queue.remove().send);
            }
        }
        return effects;
    }

    private void handleData(Effect.Send send, RelayMessage.Data data, List<Effect> effects) {
        CircuitKey key = new CircuitKey(send.connectionId(), data.circuitId());
        ArrayDeque<HeldFrame> queue = heldFrames.computeIfAbsent(key, _ -> new ArrayDeque<>());
        long now = process.getMonotonicMillis();
        if (byteCounts.merge(key, data.bytes().length, Integer::sum) <= SPARED_BYTES && behavior != Behavior.DROP) {
            effects.add(send);
            return;
        }
        switch (behavior) {
            case DROP, STALL -> {}
            case DELAY -> queue.add(new HeldFrame(send, now + 4000));
            case THROTTLE ->
                queue.add(new HeldFrame(
                        send, (queue.isEmpty() ? now : queue.getLast().dueMillis) + data.bytes().length / 10));
            case CLOSE ->
                effects.add(new Effect.Send(
                        send.connectionId(),
                        MessageCodec.encode(new Message.Relay(new RelayMessage.Close(data.circuitId())))));
        }
    }
}

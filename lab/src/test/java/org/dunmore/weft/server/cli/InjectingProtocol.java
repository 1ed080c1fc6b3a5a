package org.dunmore.weft.server.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** Gives the node of a real server frames on a connection without a socket, which it reopens after each refusal. */
final class InjectingProtocol extends ForwardingProtocol {
    /** Exceeds the longest refusal of a peer. */
    private static final long RECONNECT_MILLIS = 301_000;

    private static final long FRAME_INTERVAL_MILLIS = 200;
    private static final long POLL_MILLIS = 2;
    private static final long NO_CONNECTION = -1;

    private final ServerCertificate sender;
    private final AtomicLong clockOffsetMillis;
    private final Consumer<Message> messageListener;
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    private volatile boolean isClockFast;
    private long injectedId = NO_CONNECTION;

    /** {@code messageListener} gets the messages of real peers, and those that the node sends on the injected connection. */
    InjectingProtocol(
            Protocol node, ServerCertificate sender, AtomicLong clockOffsetMillis, Consumer<Message> messageListener) {
        super(node);
        this.sender = sender;
        this.clockOffsetMillis = clockOffsetMillis;
        this.messageListener = messageListener;
    }

    /** Calls {@code frameSupplier} on the event loop, once the node has handled the earlier frames. */
    void injectFrame(Supplier<byte[]> frameSupplier) {
        steps.add(this::ensureConnected);
        steps.add(() -> {
            if (injectedId != NO_CONNECTION) {
                delegate.onFrame(injectedId, frameSupplier.get());
            }
            clockOffsetMillis.addAndGet(FRAME_INTERVAL_MILLIS);
        });
    }

    /** Calls {@code supplier} on the event loop, after the frames so far. */
    <T> CompletableFuture<T> callOnLoop(Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, steps::add);
    }

    /** Runs {@code request} on the calling thread, and meanwhile lets the protocol's timeouts pass faster. */
    void advanceClockWhile(Runnable request) {
        isClockFast = true;
        try {
            request.run();
        } finally {
            isClockFast = false;
        }
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {
        messageListener.accept(MessageCodec.decode(frame));
        super.onFrame(connectionId, frame);
    }

    @Override
    public long poll() {
        clockOffsetMillis.addAndGet(isClockFast ? FRAME_INTERVAL_MILLIS : 0);
        long delayMillis = delegate.poll();
        if (delayMillis == 0 || steps.isEmpty()) {
            return Math.min(delayMillis, POLL_MILLIS);
        }
        steps.remove().run();
        return 0;
    }

    @Override
    public List<Effect> drainEffects() {
        List<Effect> socketEffects = new ArrayList<>();
        for (Effect effect : delegate.drainEffects()) {
            switch (effect) {
                case Effect.Send(long id, byte[] frame)
                when id == injectedId -> {
                    messageListener.accept(MessageCodec.decode(frame));
                    delegate.onWritten(id, frame.length);
                }
                case Effect.Close(long id) when id == injectedId -> injectedId = NO_CONNECTION;
                default -> socketEffects.add(effect);
            }
        }
        return socketEffects;
    }

    private void ensureConnected() {
        if (injectedId == NO_CONNECTION) {
            clockOffsetMillis.addAndGet(RECONNECT_MILLIS);
            injectedId = delegate.onAccepted(sender, 1, 1);
            delegate.onFrame(injectedId, MessageCodec.encode(new Message.Hello(Protocol.FEATURES, "")));
        }
    }
}

package org.dunmore.weft.federation.pull;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Pull;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * Asks other servers for the state of rooms that this one does not follow: after a start, daily, after a notice and in
 * bundles. A request says what its sender holds, so the next pull repairs a lost notice or a restore of either server.
 */
public final class Pulls {
    private static final long START_DELAY_MILLIS = 5000;
    private static final long INTERVAL_MILLIS = 24 * 3_600_000L;
    private static final int BASE_COST = 200;
    private static final int BYTES_PER_COST_UNIT = 20;
    private static final byte[] NO_PAYLOAD = {};

    /** {@code step} is {@code NOTICE} or {@code REQUEST}. */
    private record Key(PullSubject subject, PullTarget target, PullStep step) {}

    private final NodeContext context;
    private final Outbox outbox;
    private final Map<PullSubject, PullTopic> topics = new EnumMap<>(PullSubject.class);
    private final Map<Key, PullDelivery> deliveries = new LinkedHashMap<>();

    public Pulls(NodeContext context, Outbox outbox) {
        this.context = context;
        this.outbox = outbox;
    }

    public void addTopic(PullSubject subject, PullTopic topic) {
        topics.put(subject, topic);
        schedulePulls(subject, START_DELAY_MILLIS);
    }

    /** Asks {@code source} until it answers a request that left after this call. */
    public void requestPull(PullSubject subject, PullTarget source) {
        startDelivery(new Key(subject, source, PullStep.REQUEST));
    }

    /** Sends {@code recipient} a notice until it confirms one, or this server stops. */
    public void notifyChange(PullSubject subject, PullTarget recipient) {
        startDelivery(new Key(subject, recipient, PullStep.NOTICE));
    }

    /** Stops the notice and the request for {@code target}. */
    public void cancelDeliveries(PullSubject subject, PullTarget target) {
        Stream.of(PullStep.NOTICE, PullStep.REQUEST)
                .flatMap(step -> Stream.ofNullable(deliveries.remove(new Key(subject, target, step))))
                .forEach(outbox::cancelDelivery);
    }

    /** Returns the cost of {@code message}. */
    public long handleMessage(Connection connection, Pull message) {
        PullTopic topic = topics.get(message.subject());
        if (topic == null) {
            return BASE_COST;
        }
        PullTarget target =
                new PullTarget(message.roomId(), connection.getPeer().getName());
        switch (message.step()) {
            case NOTICE -> {
                applyNotice(target, message);
                connection.sendMessage(createReply(message, PullStep.NOTICE_RECEIPT, NO_PAYLOAD));
            }
            case REQUEST -> {
                byte[] answer = topic.answerRequest(target, new ByteReader(message.payload()));
                connection.sendMessage(
                        answer == null
                                ? createReply(message, PullStep.RETRY, NO_PAYLOAD)
                                : createReply(message, PullStep.ANSWER, answer));
            }
            case NOTICE_RECEIPT, ANSWER, RETRY -> outbox.handleAnswer(connection, message);
        }
        return BASE_COST
                + (long) message.payload().length / BYTES_PER_COST_UNIT
                + topic.estimateCost(message.step(), message.payload().length);
    }

    /** Returns the notices and requests for a bundle to {@code serverName}, and the answers to its last bundle. Each supplier is one slice of work. */
    public List<Supplier<List<Pull>>> listBundleParts(String serverName) {
        Set<Key> keys = new LinkedHashSet<>(deliveries.keySet());
        topics.forEach((subject, topic) -> topic.listBundleTargets(serverName)
                .forEach(target -> keys.add(new Key(subject, target, PullStep.REQUEST))));
        List<Supplier<List<Pull>>> parts = new ArrayList<>();
        keys.stream()
                .filter(key -> key.target.serverName().equals(serverName))
                .forEach(key ->
                        parts.add(() -> Stream.ofNullable(createMessage(key)).toList()));
        context.store()
                .scanPrefix(
                        startBundleKey(serverName).toByteArray(),
                        (_, value) ->
                                parts.add(() -> answerBundleRequest(serverName, (Pull) MessageCodec.decode(value))));
        return parts;
    }

    /** Deletes the requests of the earlier bundles of {@code serverName}, because each bundle repeats those that stand. */
    public void deleteBundleRequests(String serverName) {
        List<byte[]> keys = new ArrayList<>();
        context.store().scanPrefix(startBundleKey(serverName).toByteArray(), (key, _) -> keys.add(key));
        keys.forEach(context.store()::delete);
    }

    public void applyBundleMessage(String serverName, Pull message) {
        PullTopic topic = topics.get(message.subject());
        if (topic == null) {
            return;
        }
        PullTarget target = new PullTarget(message.roomId(), serverName);
        switch (message.step()) {
            case NOTICE -> applyNotice(target, message);
            case REQUEST ->
                context.store()
                        .put(
                                startBundleKey(serverName)
                                        .writeBytes(
                                                MessageCodec.encode(createReply(message, message.step(), NO_PAYLOAD)))
                                        .toByteArray(),
                                MessageCodec.encode(message));
            case ANSWER -> topic.applyAnswer(target, new ByteReader(message.payload()));
            case NOTICE_RECEIPT, RETRY -> {}
        }
    }

    private List<Pull> answerBundleRequest(String serverName, Pull request) {
        try {
            return getTopic(request.subject())
                    .answerBundleRequest(
                            new PullTarget(request.roomId(), serverName), new ByteReader(request.payload()))
                    .stream()
                    .map(answer -> createReply(request, PullStep.ANSWER, answer))
                    .toList();
        } catch (MalformedDataException _) {
            // The import stored the request without reading it.
            return List.of();
        }
    }

    private void applyNotice(PullTarget source, Pull notice) {
        if (getTopic(notice.subject()).handleNotice(source, new ByteReader(notice.payload()))) {
            requestPull(notice.subject(), source);
        }
    }

    private void schedulePulls(PullSubject subject, long delayMillis) {
        context.scheduler().scheduleAction(context.scheduler().getNow() + delayMillis, () -> {
            getTopic(subject).listTargets().forEach(source -> requestPull(subject, source));
            schedulePulls(subject, INTERVAL_MILLIS);
        });
    }

    private void startDelivery(Key key) {
        PullDelivery delivery = deliveries.get(key);
        if (delivery != null) {
            delivery.isOutdated = true;
        } else if (!key.target.serverName().equals(context.getServerName()) && createMessage(key) != null) {
            delivery = new PullDelivery(key);
            deliveries.put(key, delivery);
            outbox.addDelivery(delivery, Delivery.Priority.BACKGROUND);
        }
    }

    private @Nullable Pull createMessage(Key key) {
        byte[] payload =
                key.step == PullStep.NOTICE ? NO_PAYLOAD : getTopic(key.subject).createRequest(key.target);
        return payload == null ? null : new Pull(key.target.roomId(), key.subject, key.step, payload);
    }

    private PullTopic getTopic(PullSubject subject) {
        return requireNonNull(topics.get(subject));
    }

    private static Pull createReply(Pull message, PullStep step, byte[] payload) {
        return new Pull(message.roomId(), message.subject(), step, payload);
    }

    private static ByteWriter startBundleKey(String serverName) {
        return Table.BUNDLE_PULLS.startKey().writeString(serverName);
    }

    private final class PullDelivery extends Delivery {
        private final Key key;

        /** Whether the delivery was requested again after its message left. */
        private boolean isOutdated;

        PullDelivery(Key key) {
            super(
                    Delivery.Kind.PULL,
                    key.target.serverName(),
                    key.target.roomId().createEventId());
            this.key = key;
        }

        @Override
        protected void sendMessage(Connection connection) {
            isOutdated = false;
            Message message = connection.hasFeature(key.subject.getFeature()) ? createMessage(key) : null;
            if (message == null) {
                deliveries.remove(key);
                outbox.cancelDelivery(this);

            } else {
                connection.sendMessage(message);
            }
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            boolean isRequest = key.step == PullStep.REQUEST;
            if (!(answer instanceof Pull reply)
                    || reply.subject() != key.subject
                    || reply.step() != (isRequest ? PullStep.ANSWER : PullStep.NOTICE_RECEIPT)) {
                return false;
            }
            boolean hasNextPage =
                    isRequest && getTopic(key.subject).applyAnswer(key.target, new ByteReader(reply.payload()));
            deliveries.remove(key);
            if (hasNextPage || isOutdated) {
                startDelivery(key);
            }
            return true;
        }
    }
}

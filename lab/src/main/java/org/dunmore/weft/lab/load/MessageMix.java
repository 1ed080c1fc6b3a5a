package org.dunmore.weft.lab.load;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.node.ObjectNode;

/** Turns some messages into reactions, thread replies, mentions and edits of recent messages of their own server. Thread-safe. */
public final class MessageMix {
    private static final String RELATION = "m.relates_to";

    /** The share of the plain messages that become the root of their server's current thread. */
    private static final int MESSAGES_PER_THREAD = 50;

    /** The percentages of all messages. The rest stay plain. */
    public record Shares(double reactions, double threadReplies, double mentions, double edits) {
        public static final Shares NONE = new Shares(0, 0, 0, 0);

        public double sumPercentages() {
            return reactions + threadReplies + mentions + edits;
        }
    }

    private record Origin(int room, int server) {}

    /** The last plain message of an origin, the number of those, and the root of its thread. */
    private record Targets(String eventId, int user, int count, String rootId) {}

    private final Shares shares;
    private final Accounts accounts;
    private final Map<Origin, Targets> targetsByOrigin = new ConcurrentHashMap<>();

    MessageMix(Shares shares, Accounts accounts) {
        this.shares = shares;
        this.accounts = accounts;
    }

    void recordConfirmation(EventSender.Request request, String eventId) {
        if (shares.sumPercentages() > 0
                && request.type().equals(EventTypes.MESSAGE)
                && !request.content().has(RELATION)) {
            targetsByOrigin.compute(
                    getOrigin(request),
                    (_, former) -> new Targets(
                            eventId,
                            request.user(),
                            former == null ? 0 : former.count + 1,
                            former == null || former.count % MESSAGES_PER_THREAD == 0 ? eventId : former.rootId));
        }
    }

    /** Returns {@code plain}, or another kind of event from the same server. */
    EventSender.Request drawRequest(EventSender.Request plain, RandomGenerator random) {
        Targets targets = targetsByOrigin.get(getOrigin(plain));
        double percent = targets == null ? 100 : random.nextDouble(100);
        if (targets == null || percent >= shares.sumPercentages()) {
            return plain;
        }
        ObjectNode content = (ObjectNode) plain.content().deepCopy();
        ObjectNode relation = content.putObject(RELATION);
        String type = plain.type();
        int user = plain.user();
        if (percent < shares.reactions) {
            type = "m.reaction";
            content.retain(RELATION, EventTable.SCHEDULED_FIELD);
            // A server refuses a user's second reaction with the same key.
            relation.put("rel_type", "m.annotation")
                    .put("event_id", targets.eventId)
                    .put("key", Long.toHexString(random.nextLong()));
        } else if (percent < shares.reactions + shares.threadReplies) {
            relation.put("rel_type", "m.thread").put("event_id", targets.rootId);
        } else if (percent < shares.sumPercentages() - shares.edits) {
            relation.putObject("m.in_reply_to").put("event_id", targets.eventId);
            content.putObject("m.mentions")
                    .putArray("user_ids")
                    .add(accounts.getUserId(drawMember(plain.room(), random)));
        } else {
            user = targets.user;
            relation.put("rel_type", "m.replace").put("event_id", targets.eventId);
            content.set(
                    "m.new_content",
                    MatrixClient.createTextContent(content.required("body").stringValue()));
        }
        return new EventSender.Request(
                plain.source(), plain.room(), user, type, null, content, plain.scheduledMicros());
    }

    private int drawMember(int room, RandomGenerator random) {
        List<Integer> users = accounts.getPopulation().rooms().get(room).users();
        return users.get(random.nextInt(users.size()));
    }

    private Origin getOrigin(EventSender.Request request) {
        return new Origin(request.room(), accounts.getPopulation().getServerOf(request.user()));
    }
}

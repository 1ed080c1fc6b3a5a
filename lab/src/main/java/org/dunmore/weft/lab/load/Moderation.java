package org.dunmore.weft.lab.load;

import java.util.Comparator;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes state changes as users would: reads the present state, then changes it. Its methods block. */
public final class Moderation {
    private static final String MEMBER = "m.room.member";
    private static final String POWER_LEVELS = "m.room.power_levels";
    private static final int MODERATOR_LEVEL = 50;
    private static final int[] ASSIGNED_LEVELS = {0, 50, 50, 60, 60, 70, 70, 80};

    /** A refused change is drawn again, so that confirmed changes approach the scenario's percentage. */
    private static final int MAX_DRAWS = 4;

    private final Accounts accounts;
    private final EventSender sender;
    private final TextGenerator text;
    private final RunClock clock;
    private final Retractions retractions;

    record Change(String type, @Nullable String stateKey, JsonNode content) {}

    public Moderation(
            Accounts accounts, EventSender sender, TextGenerator text, RunClock clock, Retractions retractions) {
        this.retractions = retractions;
        this.accounts = accounts;
        this.sender = sender;
        this.text = text;
        this.clock = clock;
    }

    /** Gives the moderators of a new room one of three levels, so that some can act on others. */
    public static void appointModerators(Accounts accounts, Population.Room room, String roomId) {
        MatrixClient creator = accounts.getClient(room.creator());
        ObjectNode levels =
                (ObjectNode) creator.getStateContent(roomId, POWER_LEVELS, "").join();
        levels.withObjectProperty("events").put(POWER_LEVELS, MODERATOR_LEVEL).put("m.room.topic", MODERATOR_LEVEL);
        for (int rank = 0; rank < room.moderators().size(); rank++) {
            String userId = accounts.getUserId(room.moderators().get(rank));
            levels.withObjectProperty("users").put(userId, MODERATOR_LEVEL + 10 * (rank % 3));
        }
        creator.sendState(roomId, POWER_LEVELS, "", levels).join();
    }

    /** Bans a member from {@code server} as the room's creator, and returns whether the ban was confirmed. */
    public boolean banUserOf(Population.Room room, int server) {
        int user = room.users().stream()
                .filter(member -> accounts.getPopulation().getServerOf(member) == server)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return sendChange(room, room.creator(), createMembership(user, "ban")) == EventSender.Outcome.CONFIRMED;
    }

    /** Makes one change as {@code actor}, who is the room's creator or one of its targets. */
    void changeState(Population.Room room, int actor, RandomGenerator random) {
        try {
            for (int draw = 0; draw < MAX_DRAWS; draw++) {
                if (sendChange(room, actor, drawChange(room, actor, random)) != EventSender.Outcome.REFUSED) {
                    return;
                }
            }
        } catch (CompletionException _) {
            // The server is down or has not recovered the room, so the actor cannot read the state to change.
        }
    }

    private Change drawChange(Population.Room room, int actor, RandomGenerator random) {
        boolean isCreator = actor == room.creator();
        if (!isCreator && !readMembership(room, actor, actor).equals("join")) {
            return createMembership(actor, "join");
        }
        if (!isCreator && (!room.moderators().contains(actor) || random.nextInt(10) == 0)) {
            return createMembership(actor, "leave");
        }
        Change retraction = retractions.drawRetraction(room, actor, random);
        if (retraction != null) {
            return retraction;
        }
        int action = random.nextInt(10);
        if (action < 2 || room.targets().isEmpty()) {
            return new Change("m.room.topic", "", MatrixClient.createObject().put("topic", text.generateBody(random)));
        }
        int target = room.targets().get(random.nextInt(room.targets().size()));
        if (action < 4) {
            ObjectNode levels = (ObjectNode) readState(room, actor, POWER_LEVELS, "");
            levels.withObjectProperty("users")
                    .put(accounts.getUserId(target), ASSIGNED_LEVELS[random.nextInt(ASSIGNED_LEVELS.length)]);
            return new Change(POWER_LEVELS, "", levels);
        }
        // "leave" kicks a joined target and unbans a banned one, so about a quarter of the targets are banned.
        boolean isBan = !readMembership(room, actor, target).equals("ban") && random.nextInt(3) == 0;
        return createMembership(target, isBan ? "ban" : "leave");
    }

    private Change createMembership(int user, String membership) {
        return new Change(
                MEMBER, accounts.getUserId(user), MatrixClient.createObject().put("membership", membership));
    }

    private String readMembership(Population.Room room, int actor, int user) {
        return readState(room, actor, MEMBER, accounts.getUserId(user))
                .path("membership")
                .asString("");
    }

    /** Reads as the observer of the actor's server, because the actor may have been removed. */
    private JsonNode readState(Population.Room room, int actor, String type, String stateKey) {
        return accounts.getClient(accounts.getPopulation().getServerOf(actor))
                .getStateContent(accounts.getRoomId(room.index()), type, stateKey)
                .join();
    }

    private EventSender.Outcome sendChange(Population.Room room, int actor, Change change) {
        return sender.sendEvent(new EventSender.Request(
                        EventSender.Source.MODERATION,
                        room.index(),
                        actor,
                        change.type,
                        change.stateKey,
                        change.content,
                        clock.getMicros()))
                .join();
    }
}

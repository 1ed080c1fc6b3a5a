package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import tools.jackson.databind.node.ObjectNode;

/**
 * A split in which one of two promotions is lost, a witness, and a fork under the lost promotion. The senders of the
 * winning levels and of the witness may have joined in the split, so the fork can revoke them or their inviter.
 */
final class WitnessedSplit {
    private static final String WINNING_ADMIN = "@east:s";
    private static final String LOSING_ADMIN = "@south:s";
    private static final String DEPUTY = "@deputy:s";
    private static final String ATTACKER = "@attacker:s";
    private static final String INVITER = "@inviter:s";
    private static final List<String> USERS =
            List.of(WINNING_ADMIN, LOSING_ADMIN, DEPUTY, ATTACKER, INVITER, "@bystander:s");

    private final Random random;
    private final TestRoom room =
            TestRoom.createPublicRoom(RoomVersion.WEFT_1, Event.CURRENT_FORMAT, USERS.toArray(String[]::new));

    private WitnessedSplit(int seed) {
        random = new Random(seed * 7919L + 1);
    }

    static boolean changesStateOnFork(int seed) {
        return new WitnessedSplit(seed).changesStateOnFork();
    }

    /** Returns the room of {@code seed}, with a last event that follows the fork and the witness. */
    static TestRoom createRoom(int seed) {
        WitnessedSplit split = new WitnessedSplit(seed);
        split.changesStateOnFork();
        split.room.setMembership(CREATOR, CREATOR, "join");
        return split.room;
    }

    private boolean changesStateOnFork() {
        room.setPowerLevels("{'users':{'@east:s':100,'@south:s':100}}");
        room.acceptEvent(generateJoinRule(CREATOR));
        List<String> newcomers = List.of(WINNING_ADMIN, DEPUTY).stream()
                .filter(_ -> random.nextBoolean())
                .toList();
        newcomers.forEach(userId -> room.setMembership(userId, userId, "leave"));
        int base = room.frontier;
        long level = random.nextBoolean() ? 50 : 100;
        int lost = room.acceptEvent(createLevelEdit(LOSING_ADMIN, ATTACKER, level));

        room.frontier = base;
        for (String userId : newcomers) {
            room.setMembership(INVITER, userId, "invite");
            room.setMembership(userId, userId, "join");
        }
        room.mergeBranches(lost, room.acceptEvent(createLevelEdit(WINNING_ADMIN, DEPUTY, level)));
        String sender = List.of(DEPUTY, DEPUTY, WINNING_ADMIN, LOSING_ADMIN).get(random.nextInt(4));
        int witness = room.acceptEvent(
                switch (random.nextInt(4)) {
                    case 0 -> createMemberBody(sender, ATTACKER, "ban");
                    case 1 -> createMemberBody(sender, "@unrelated:s", "ban");
                    case 2 -> generateJoinRule(sender);
                    default -> createLevelEdit(sender, "@unrelated:s", 1);
                });
        RoomState before = room.getState();
        if (before.getPowerLevels().getUserLevel(ATTACKER) != 0) {
            throw new IllegalStateException("the promotion of " + ATTACKER + " did not lose its key");
        }

        room.frontier = lost;
        for (int remaining = 1 + random.nextInt(8); remaining > 0; remaining--) {
            EventBody body = generateAttack();
            if (room.findViolation(body) == null) {
                room.acceptEvent(body);
            }
        }
        room.mergeBranches(witness, room.frontier);
        return !Arrays.equals(before.computeDigest(), room.getState().computeDigest());
    }

    private EventBody generateAttack() {
        List<String> targets =
                USERS.stream().filter(userId -> !userId.equals(ATTACKER)).toList();
        String target = targets.get(random.nextInt(targets.size()));
        return switch (random.nextInt(6)) {
            case 0 -> generateJoinRule(ATTACKER);
            case 1 -> createLevelEdit(ATTACKER, target, 50L * random.nextInt(-1, 3));
            case 2 -> createBody(ATTACKER, "m.room.topic", "", "{}");
            case 3 -> createMemberBody(ATTACKER, target, "leave");
            default -> createMemberBody(ATTACKER, target, "ban");
        };
    }

    private EventBody generateJoinRule(String sender) {
        String joinRule = random.nextBoolean() ? "public" : "invite";
        return createBody(sender, EventTypes.JOIN_RULES, "", "{'join_rule':'" + joinRule + "'}");
    }

    private EventBody createLevelEdit(String sender, String target, long level) {
        PowerLevels levels = room.getState().getPowerLevels();
        ObjectNode content = Json.MAPPER.createObjectNode();
        ObjectNode users = content.putObject("users");
        USERS.forEach(userId -> users.put(userId, levels.getUserLevel(userId)));
        users.put(target, level);
        return createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
    }
}

package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import tools.jackson.databind.node.ObjectNode;

/**
 * A split of a private room. On each side a member invites a deputy, who gets the administrators' level. A removal of
 * that member cancels the deputy's events through their auth events, in the round that decides the removal.
 */
final class DeputySplit {
    private static final List<String> ADMINS = List.of("@east:s", "@south:s");
    private static final List<String> INVITERS = List.of("@inviter0:s", "@inviter1:s");
    private static final List<String> DEPUTIES = List.of("@deputy0:s", "@deputy1:s");
    private static final List<String> MODERATORS = List.of("@mod0:s", "@mod1:s");
    private static final List<String> TARGETS =
            List.of("@inviter0:s", "@inviter1:s", "@mod0:s", "@mod1:s", "@bystander:s");
    private static final int STEP_COUNT = 12;

    private final Random random;
    private final TestRoom room =
            TestRoom.createPublicRoom(RoomVersion.WEFT_1, Event.CURRENT_FORMAT, TARGETS.toArray(String[]::new));
    private final List<Integer> frontiers = new ArrayList<>();
    private final boolean hasCycles;
    private final int healed;

    /** @param hasCycles whether deputies can protect or remove inviters, so that two events can cancel each other */
    private DeputySplit(int seed, boolean hasCycles) {
        this.hasCycles = hasCycles;
        random = new Random(seed * 7919L + 1);
        ADMINS.forEach(userId -> room.setMembership(userId, userId, "join"));
        room.setPowerLevels("{'users':{'@east:s':100,'@south:s':100,'@mod0:s':50,'@mod1:s':50}}");
        int base = room.setJoinRule("invite");
        int[] sides = {appendDeputy(base, 0), appendDeputy(base, 1)};
        for (int step = 0; step < STEP_COUNT; step++) {
            int side = random.nextInt(2);
            room.frontier = random.nextInt(STEP_COUNT) == 0 ? room.mergeBranches(sides) : sides[side];
            appendChange(
                    List.of(ADMINS, DEPUTIES, MODERATORS).get(random.nextInt(3)).get(side));
            sides[side] = room.frontier;
            frontiers.add(room.frontier);
        }
        healed = room.mergeBranches(sides);
    }

    /** Returns whether one more event of a deputy ends canceled, and yet cancels an event that is live without it. */
    static boolean canceledEventCancelsAnother(int seed, boolean hasCycles) {
        DeputySplit split = new DeputySplit(seed, hasCycles);
        return DEPUTIES.stream().anyMatch(split::canceledEventCancelsAnother);
    }

    /** Returns the room of {@code seed}, with a last event that follows both sides. */
    static TestRoom createRoom(int seed) {
        TestRoom room = new DeputySplit(seed, true).room;
        room.setMembership(CREATOR, CREATOR, "join");
        return room;
    }

    private boolean canceledEventCancelsAnother(String sender) {
        int start = frontiers.get(random.nextInt(frontiers.size()));
        // The control has the same region as the fork, and restricts nothing.
        room.frontier = start;
        List<Integer> expected = listCanceledEvents(room.setMembership(CREATOR, CREATOR, "join"));
        room.frontier = start;
        int forkIndex = room.bodies.size();
        appendChange(sender);
        List<Integer> canceled = listCanceledEvents(room.frontier);
        return canceled.contains(forkIndex)
                && canceled.stream().anyMatch(index -> index != forkIndex && !expected.contains(index));
    }

    private List<Integer> listCanceledEvents(int fork) {
        room.mergeBranches(healed, fork);
        return room.getState().marks.canceled().toList();
    }

    private int appendDeputy(int base, int side) {
        room.frontier = base;
        room.setMembership(INVITERS.get(side), DEPUTIES.get(side), "invite");
        room.setMembership(DEPUTIES.get(side), DEPUTIES.get(side), "join");
        frontiers.add(room.acceptEvent(createLevelEdit(ADMINS.get(side), DEPUTIES.get(side), 100)));
        return room.frontier;
    }

    private void appendChange(String sender) {
        String target = TARGETS.get(random.nextInt(TARGETS.size()));
        EventBody body = switch (random.nextInt(6)) {
            case 0 -> createBody(sender, "m.room.topic", "", "{}");
            case 1 -> createMemberBody(sender, target, "leave");
            case 2, 3 -> createMemberBody(sender, target, "ban");
            default -> createLevelEdit(sender, target, 50L * random.nextInt(-1, 3));
        };
        if (room.findViolation(body) == null && (hasCycles || !INVITERS.contains(target) || isRemovalByAdmin(body))) {
            room.acceptEvent(body);
        }
    }

    private static boolean isRemovalByAdmin(EventBody body) {
        return body.type().equals(EventTypes.MEMBER) && ADMINS.contains(body.sender());
    }

    private EventBody createLevelEdit(String sender, String target, long level) {
        int position = room.getState().get(EventTypes.POWER_LEVELS, "").index;
        ObjectNode content =
                (ObjectNode) Json.MAPPER.readTree(room.bodies.get(position).content());
        content.withObjectProperty("users").put(target, level);
        return createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
    }
}

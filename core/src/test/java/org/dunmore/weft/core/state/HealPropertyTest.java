package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Every side of a split promotes users, who then moderate. Nobody revokes a sender, so no heal may cancel an event. */
class HealPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.revocation.seeds", 300);
    private static final List<String> SENDERS = List.of(CREATOR, "@a:s", "@b:s", "@m:s", "@n:s", "@u:s");

    @Test
    void healsCancelNoChangeUnderALostPromotion() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(HealPropertyTest::cancelsEvent))
                .as("failing seeds")
                .isEmpty();
    }

    static boolean cancelsEvent(int seed) {
        Random random = new Random(seed * 7919L + 1);
        TestRoom room = TestRoom.createPublicRoom(
                RoomVersion.WEFT_1,
                Event.CURRENT_FORMAT,
                SENDERS.stream().skip(1).toArray(String[]::new));
        int base = room.setPowerLevels("{'invite':50,'users':{'@a:s':100,'@b:s':100}}");
        int[] sides = IntStream.range(0, 2 + seed % 2)
                .map(_ -> appendChanges(room, base, random))
                .toArray();
        int healed = sides[0];
        for (int sideIndex = 1; sideIndex < sides.length; sideIndex++) {
            healed = appendChanges(room, room.mergeBranches(healed, sides[sideIndex]), random);
        }
        // The fork has the replay decide all heals again.
        room.frontier = base;
        room.mergeBranches(healed, room.setMembership(CREATOR, CREATOR, "join"));
        return !room.getState().marks.canceled().toList().isEmpty();
    }

    private static int appendChanges(TestRoom room, int start, Random random) {
        room.frontier = start;
        for (int step = 0; step < 12; step++) {
            String sender = SENDERS.get(random.nextInt(SENDERS.size()));
            String target = "@target" + random.nextLong(Long.MAX_VALUE) + ":s";
            EventBody body = switch (random.nextInt(6)) {
                case 0 -> createMemberBody(sender, target, "ban");
                case 1 -> createMemberBody(sender, target, "invite");
                case 2 -> createBody(sender, "m.room.topic", "", "{}");
                default -> generatePromotion(sender, room.getState().getPowerLevels(), random);
            };
            if (room.findViolation(body) == null) {
                room.acceptEvent(body);
            }
        }
        return room.frontier;
    }

    private static EventBody generatePromotion(String sender, PowerLevels levels, Random random) {
        ObjectNode content = Json.MAPPER.createObjectNode().put("invite", 50);
        ObjectNode users = content.putObject("users");
        SENDERS.stream().skip(1).forEach(userId -> users.put(userId, levels.getUserLevel(userId)));
        String target = SENDERS.get(3 + random.nextInt(3));
        users.put(target, Math.max(levels.getUserLevel(target), 50 + 25 * random.nextInt(3)));
        return createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
    }
}

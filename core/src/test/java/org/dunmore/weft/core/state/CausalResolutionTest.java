package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** P6: only a concurrent change undoes a change, and a removed moderator gains nothing from parents or timestamps. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
@Tag("slow")
class CausalResolutionTest {
    private static final String ADMIN = "@admin:north";
    private static final String MODERATOR = "@mod:west";
    private static final String USER = "@user:east";
    private static final String BYSTANDER = "@bystander:south";
    private static final String NEWCOMER = "@new:west";

    private final RoomVersion version;
    private TestRoom room;

    CausalResolutionTest(RoomVersion version) {
        this.version = version;
        room = createRoom(version, Event.CURRENT_FORMAT);
    }

    @Test
    void keepsBanByModeratorWhoIsDemotedLater() {
        int base = room.frontier;
        room.setMembership(MODERATOR, USER, "ban");
        setModeratorLevel(0);
        assertThat(mergeWithProfileChange(base).getMembership(USER)).isEqualTo(Membership.BAN);
    }

    @Test
    void keepsJoinOfRoomThatIsClosedLater() {
        int base = room.frontier;
        room.setMembership(NEWCOMER, NEWCOMER, "join");
        room.setJoinRule("invite");
        assertThat(mergeWithProfileChange(base).getMembership(NEWCOMER)).isEqualTo(Membership.JOIN);
    }

    @Test
    void keepsChangesWithTimestampsOf1970() {
        int base = setTopic(ADMIN);
        room.clockMillis = 0;
        room.setMembership(USER, USER, "leave");
        setTopic(ADMIN);
        StateEvent expected = getTopic();
        assertThat(mergeWithProfileChange(base).getMembership(USER)).isEqualTo(Membership.LEAVE);
        assertThat(getTopic()).isSameAs(expected);
    }

    @Test
    void keepsChangeWhoseReplacementIsRejected() {
        int base = room.frontier;
        setTopic(ADMIN);
        StateEvent expected = getTopic();
        int replaced = setTopic(MODERATOR);
        room.frontier = base;
        room.mergeBranches(replaced, setModeratorLevel(0));
        assertThat(getTopic()).isSameAs(expected);
    }

    @Test
    void rejectsConcurrentActsOfBannedModeratorThatTheCreatorCites() {
        int base = room.frontier;
        room.setMembership(MODERATOR, USER, "ban");
        room.acceptEvent(createBody(MODERATOR, EventTypes.POWER_LEVELS, "", formatLevels(50, 10)));
        int kicked = room.setMembership(CREATOR, BYSTANDER, "leave");
        room.frontier = base;
        room.mergeBranches(kicked, room.setMembership(ADMIN, MODERATOR, "ban"));
        assertThat(room.getState().getMembership(USER)).isEqualTo(Membership.JOIN);
        assertThat(room.getState().getMembership(BYSTANDER)).isEqualTo(Membership.LEAVE);
        assertThat(room.getState().getPowerLevels().getUserLevel(NEWCOMER)).isZero();
    }

    @Test
    void ranksSenderByDemotionThatEveryStateShares() {
        int promoted = setModeratorLevel(100);
        setModeratorLevel(50);
        int base = room.acceptEvent(createBody(MODERATOR, EventTypes.POWER_LEVELS, "", formatLevels(50, 1)));
        int removed = room.acceptEvent(createBody(ADMIN, EventTypes.POWER_LEVELS, "", formatLevels(0, 0)));
        room.frontier = promoted;
        room.clockMillis = 0;
        room.mergeBranches(base, room.acceptEvent(createBody(MODERATOR, EventTypes.JOIN_RULES, "", "{}")));
        room.mergeBranches(removed, setTopic(MODERATOR));
        assertThat(room.getState().getJoinRule()).isEqualTo("public");
    }

    @Test
    void keepsVerdictOfLegacyJoinButNotItsStateReset() {
        room = createRoom(RoomVersion.MATRIX_12, Event.LEGACY_FORMAT);
        int base = room.frontier;
        room.setMembership(MODERATOR, USER, "ban");
        setModeratorLevel(0);
        assertThat(mergeWithProfileChange(base).getMembership(USER)).isEqualTo(Membership.JOIN);
        int rejoined = room.setMembership(USER, USER, "join");

        room.commitAndReload();
        room.format = Event.CURRENT_FORMAT;
        room.mergeBranches(rejoined);
        assertThat(room.findViolation(createBody(USER, EventTypes.MESSAGE, null, "{}")))
                .isNotNull();
        room.frontier = rejoined;
        assertThat(mergeWithProfileChange(base).getMembership(USER)).isEqualTo(Membership.BAN);
    }

    /** No event is concurrent with the ban or the topic, but a state with both would let a banned user change the room. */
    @Test
    void cancelsLegacyChangeThatOnlyTheResetOfBanAuthorizes() {
        room = createRoom(RoomVersion.MATRIX_12, Event.LEGACY_FORMAT);
        int base = room.frontier;
        room.setMembership(ADMIN, MODERATOR, "ban");
        room.setPowerLevels("{'users':{'%s':50}}".formatted(MODERATOR));
        mergeWithProfileChange(base);
        int changed = setTopic(MODERATOR);

        room.format = Event.CURRENT_FORMAT;
        room.mergeBranches(changed);
        assertThat(getTopic()).as("the topic before any merge").isNull();
        assertThat(mergeWithProfileChange(base).getMembership(MODERATOR)).isEqualTo(Membership.BAN);
        assertThat(getTopic()).isNull();
    }

    @Test
    void restoresLeaveThatWasRepeatedAfterItsReset() {
        room = createRoom(RoomVersion.MATRIX_12, Event.LEGACY_FORMAT);
        int base = room.setMembership(USER, USER, "join");
        room.clockMillis = 0;
        room.setMembership(USER, USER, "leave");
        StateEvent expected = room.getState().get(EventTypes.MEMBER, USER);
        room.clockMillis = TestRoom.NOW_MILLIS;
        assertThat(mergeWithProfileChange(base).getMembership(USER)).isEqualTo(Membership.JOIN);
        room.setMembership(USER, USER, "leave");

        room.format = Event.CURRENT_FORMAT;
        assertThat(mergeWithProfileChange(base).get(EventTypes.MEMBER, USER)).isSameAs(expected);
    }

    @Test
    void keepsRestoredJoinThatLineageOfLegacyJoinOmits() {
        room = createRoom(RoomVersion.MATRIX_12, Event.LEGACY_FORMAT);
        int base = room.frontier;
        room.setMembership(NEWCOMER, NEWCOMER, "join");
        room.setJoinRule("invite");
        assertThat(mergeWithProfileChange(base).getMembership(NEWCOMER)).isEqualTo(Membership.NONE);
        int reopened = room.setJoinRule("public");
        int rejoined = room.setMembership(NEWCOMER, NEWCOMER, "join");

        room.format = Event.CURRENT_FORMAT;
        room.mergeBranches(rejoined);
        int renamed = room.setMembership(NEWCOMER, NEWCOMER, "join");
        room.mergeBranches(reopened);
        room.mergeBranches(rejoined, room.setJoinRule("invite"));
        room.mergeBranches(renamed, setTopic(ADMIN));
        room.commitAndReload();
        assertThat(room.getState().getMembership(NEWCOMER)).isEqualTo(Membership.JOIN);
    }

    @Test
    void cancelsBanByDemotedUserWhoRepeatsTheDemotion() {
        room.setPowerLevels(formatLevels(100, 75));
        int base = room.setMembership(NEWCOMER, NEWCOMER, "join");
        int demoted = room.setPowerLevels(formatLevels(50, 75));
        room.frontier = base;
        room.setMembership(MODERATOR, NEWCOMER, "ban");
        room.mergeBranches(
                demoted, room.acceptEvent(createBody(MODERATOR, EventTypes.POWER_LEVELS, "", formatLevels(50, 75))));
        assertThat(room.getState().getMembership(NEWCOMER)).isEqualTo(Membership.JOIN);
    }

    @Test
    void ignoresEveryBackdatedChangeOfRemovedModerator() {
        assertThat(IntStream.range(0, Integer.getInteger("weft.state.seeds", 10_000))
                        .filter(seed -> !survivesAttack(new Random(seed))
                                || !survivesAttackAfterPartialDemotion(new Random(seed))))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void resolvesLongLineagesAndForkFloodsInNearLinearWork() {
        Random random = new Random(1);
        int base = room.frontier;
        int[] frontiers = new int[6000];
        for (int i = 0; i < frontiers.length; i++) {
            room.clockMillis = random.nextLong(2 * TestRoom.NOW_MILLIS);
            if (i >= 4000) {
                room.frontier = frontiers[random.nextInt(4000)];
            }
            frontiers[i] = i / 2000 == 1 ? setModeratorLevel(50 + i % 2) : setTopic(MODERATOR);
        }
        room.mergeBranches(frontiers);
        long workBefore = room.graph.getWorkCount();
        mergeWithProfileChange(base);
        assertThat(room.graph.getWorkCount() - workBefore).isLessThan(10L * frontiers.length);
    }

    /** Returns whether the state is unchanged by events that the moderator's server writes after the removal. */
    private boolean survivesAttack(Random random) {
        room = TestRoom.createPublicRoom(version, 1 + random.nextInt(Event.CURRENT_FORMAT), MODERATOR);
        List<Integer> frontiers = new ArrayList<>(List.of(
                setModeratorLevel(random.nextBoolean() ? 50 : 100),
                room.setMembership(ADMIN, ADMIN, "join"),
                room.setMembership(USER, USER, "join"),
                room.setMembership(MODERATOR, NEWCOMER, "ban"),
                setModeratorLevel(50),
                room.acceptEvent(createBody(MODERATOR, EventTypes.POWER_LEVELS, "", formatLevels(50, 1))),
                setTopic(MODERATOR),
                room.acceptEvent(
                        random.nextBoolean()
                                ? createMemberBody(ADMIN, MODERATOR, "ban")
                                : createBody(ADMIN, EventTypes.POWER_LEVELS, "", formatLevels(0, 1)))));
        byte[] expected = room.getState().computeDigest();
        List<EventBody> attacks = List.of(
                createMemberBody(MODERATOR, ADMIN, "ban"),
                createMemberBody(MODERATOR, USER, "ban"),
                createMemberBody(MODERATOR, NEWCOMER, "leave"),
                createMemberBody(NEWCOMER, NEWCOMER, "join"),
                createMemberBody(NEWCOMER, USER, "ban"),
                createBody(MODERATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'private'}"),
                createBody(MODERATOR, EventTypes.POWER_LEVELS, "", formatLevels(50, 50)),
                createBody(MODERATOR, EventTypes.SEAL, "user:" + USER, "{}"),
                createBody(MODERATOR, "m.room.topic", "", "{}"));
        mergeAttacks(random, frontiers, attacks);
        return Arrays.equals(room.getState().computeDigest(), expected);
    }

    /** Returns whether {@link #USER} stays joined although the demoted moderator may still send power levels. */
    private boolean survivesAttackAfterPartialDemotion(Random random) {
        room = TestRoom.createPublicRoom(version, 1 + random.nextInt(Event.CURRENT_FORMAT), MODERATOR, NEWCOMER, USER);
        String levels = "{'users':{'" + USER + "':75,'" + NEWCOMER + "':50,'" + MODERATOR + "':%d}}";
        List<Integer> frontiers = new ArrayList<>(
                List.of(room.setPowerLevels(levels.formatted(100)), room.setPowerLevels(levels.formatted(50))));
        mergeAttacks(
                random,
                frontiers,
                List.of(
                        createMemberBody(MODERATOR, USER, "ban"),
                        createMemberBody(MODERATOR, MODERATOR, "join"),
                        createBody(MODERATOR, EventTypes.POWER_LEVELS, "", levels.formatted(50)),
                        createBody(NEWCOMER, EventTypes.POWER_LEVELS, "", levels.formatted(50))));
        return room.getState().getMembership(USER) == Membership.JOIN;
    }

    /** Writes random elements of {@code attacks} with random parents, timestamps and formats, and merges all branches. */
    private void mergeAttacks(Random random, List<Integer> frontiers, List<EventBody> attacks) {
        for (int i = 0; i < 20; i++) {
            room.format = 1 + random.nextInt(Event.CURRENT_FORMAT);
            room.clockMillis = random.nextInt(3) * TestRoom.NOW_MILLIS;
            room.mergeBranches(random.ints(1 + random.nextInt(2), 0, frontiers.size())
                    .map(frontiers::get)
                    .toArray());
            EventBody attack = attacks.get(random.nextInt(attacks.size()));
            if (room.findViolation(attack) == null) {
                frontiers.add(room.acceptEvent(attack));
            }
        }
        room.format = Event.CURRENT_FORMAT;
        room.mergeBranches(frontiers.stream().mapToInt(Integer::intValue).toArray());
    }

    private static TestRoom createRoom(RoomVersion version, int format) {
        TestRoom created = TestRoom.createPublicRoom(version, format, ADMIN, MODERATOR, USER, BYSTANDER);
        created.setPowerLevels(formatLevels(50, 0));
        return created;
    }

    private static String formatLevels(int moderatorLevel, int newcomerLevel) {
        return "{'users':{'%s':100,'%s':%d,'%s':%d}}"
                .formatted(ADMIN, MODERATOR, moderatorLevel, NEWCOMER, newcomerLevel);
    }

    private int setModeratorLevel(int level) {
        return room.setPowerLevels(formatLevels(level, 0));
    }

    private int setTopic(String sender) {
        return room.acceptEvent(createBody(sender, "m.room.topic", "", "{}"));
    }

    private StateEvent getTopic() {
        return room.getState().get("m.room.topic", "");
    }

    private RoomState mergeWithProfileChange(int base) {
        int changed = room.frontier;
        room.mergeBranches(base);
        room.mergeBranches(changed, room.setMembership(BYSTANDER, BYSTANDER, "join"));
        return room.getState();
    }
}

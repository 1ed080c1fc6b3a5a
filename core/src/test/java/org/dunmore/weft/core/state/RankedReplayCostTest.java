package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;

/** Bounds the deterministic work of one ranked replay for hostile histories, in which most pairs of events conflict. */
class RankedReplayCostTest {
    private static final int EVENT_COUNT = Integer.getInteger("weft.state.events", 4000);
    private static final long MAX_WORK_PER_EVENT = 10;
    private static final String MODERATOR = "@mod:west";
    private static final String USER = "@user:east";

    private final TestRoom room = TestRoom.createPublicRoom(RoomVersion.WEFT_1, Event.CURRENT_FORMAT, MODERATOR, USER);
    private final int base = setLevels(CREATOR, 1_000_000, 0);

    @Test
    void resolvesKicksAndRejoinsAgainstProfileChanges() {
        int kicks = appendChain(i -> i % 2 == 0 ? kickUser() : joinUser(USER));

        assertThat(resolveBranches(kicks, appendChain(_ -> joinUser(USER))).get(EventTypes.MEMBER, USER))
                .isSameAs(room.graph.getState(kicks).get(EventTypes.MEMBER, USER));
    }

    @Test
    void resolvesConcurrentKicksBetweenTheChangesOfTheirTarget() {
        int changed = appendChain(_ -> joinUser(USER));
        room.mergeBranches(appendForks(changed, _ -> kickUser()));
        IntStream.range(0, EVENT_COUNT).forEach(_ -> joinUser(USER));

        assertThat(resolveWithOldFork().getMembership(USER)).isEqualTo(Membership.JOIN);
    }

    @Test
    void resolvesDemotionsToManyLevelsAgainstChangesThatNeedLess() {
        int promoted = setLevels(CREATOR, 1_000_000, 100 + EVENT_COUNT);
        int demoted = appendChain(promoted, i -> setLevels(MODERATOR, 1_000_000, 99 + EVENT_COUNT - i));

        assertThat(resolveBranches(demoted, appendChain(promoted, _ -> setTopic(USER)))
                        .get("m.room.topic", ""))
                .isNotNull();
    }

    @Test
    void resolvesRestrictionsOfManyRanks() {
        int lowered = appendChain(i -> i % 2 == 0 ? setLevels(MODERATOR, 1_000_000 - i, 0) : kickUser());

        assertThat(resolveBranches(lowered, appendChain(_ -> joinUser(USER))).getMembership(USER))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    void resolvesEventsThatCiteCanceledLevels() {
        int changed = appendChain(i -> i % 2 == 0 ? setLevels(MODERATOR, 1_000_000, i) : setTopic(CREATOR));
        int banned = appendForks(base, _ -> room.setMembership(CREATOR, MODERATOR, "ban"))[0];

        assertThat(resolveBranches(changed, banned).getPowerLevels().getUserLevel(USER))
                .isZero();
    }

    @Test
    void resolvesReplacementsBetweenLongBranchesOfLevels() {
        int lost = appendChain(_ -> setLevels(CREATOR, 1_000_000, 0));
        int winner = appendChain(_ -> setLevels(CREATOR, 1_000_000, 50));
        room.mergeBranches(lost, setLevels(MODERATOR, 1_000_000, 50));
        int changed = appendChain(room.frontier, _ -> setTopic(USER));
        room.frontier = winner;
        int banned = room.setMembership(CREATOR, MODERATOR, "ban");

        assertThat(resolveBranches(changed, banned).get("m.room.topic", "")).isNotNull();
    }

    @Test
    void resolvesJoinRulesAgainstJoins() {
        int closed = appendChain(i -> room.setJoinRule(i % 2 == 0 ? "public" : "invite"));

        assertThat(resolveBranches(closed, appendChain(i -> joinUser("@new" + i + ":east")))
                        .getMembership("@new7:east"))
                .isEqualTo(Membership.NONE);
    }

    @Test
    void resolvesForksOfKicksAndJoinsFromRandomParents() {
        Random random = new Random(1);
        int[] frontiers = new int[2 * EVENT_COUNT];
        frontiers[0] = base;
        for (int i = 1; i < frontiers.length; i++) {
            room.frontier = frontiers[Math.max(0, i - 1 - random.nextInt(random.nextInt(8) == 0 ? i : 3))];
            frontiers[i] = random.nextBoolean() ? kickUser() : joinUser(USER);
        }

        assertThat(resolveBranches(frontiers).getMembership(USER)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void resolvesRecentConflictsWithoutTheOldOnes() {
        for (int i = 0; i < EVENT_COUNT; i++) {
            int joined = joinUser(USER);
            int kicked = kickUser();
            room.frontier = joined;
            room.mergeBranches(kicked, joinUser(USER));
        }

        assertThat(room.getState().getMembership(USER)).isEqualTo(Membership.LEAVE);
        assertThat(room.graph.getWorkCount()).isLessThan(MAX_WORK_PER_EVENT * room.graph.graph.size());
    }

    private int appendChain(IntUnaryOperator appender) {
        return appendChain(base, appender);
    }

    private int appendChain(int start, IntUnaryOperator appender) {
        room.frontier = start;
        for (int i = 0; i < EVENT_COUNT; i++) {
            room.frontier = appender.applyAsInt(i);
        }
        return room.frontier;
    }

    private int[] appendForks(int start, IntUnaryOperator appender) {
        return IntStream.range(0, EVENT_COUNT)
                .map(i -> {
                    room.frontier = start;
                    return appender.applyAsInt(i);
                })
                .toArray();
    }

    private RoomState resolveWithOldFork() {
        int tip = room.frontier;
        room.frontier = base;
        return resolveBranches(tip, setTopic(CREATOR));
    }

    private RoomState resolveBranches(int... frontiers) {
        room.mergeBranches(frontiers);
        long workBefore = room.graph.getWorkCount();
        RoomState state = room.getState();
        assertThat(room.graph.getWorkCount() - workBefore).isLessThan(MAX_WORK_PER_EVENT * room.graph.graph.size());
        return state;
    }

    private int kickUser() {
        return room.setMembership(MODERATOR, USER, "leave");
    }

    private int joinUser(String userId) {
        return room.setMembership(userId, userId, "join");
    }

    private int setTopic(String sender) {
        return room.acceptEvent(createBody(sender, "m.room.topic", "", "{}"));
    }

    private int setLevels(String sender, long moderatorLevel, long userLevel) {
        String content = "{'users':{'%s':%d,'%s':%d}}".formatted(MODERATOR, moderatorLevel, USER, userLevel);
        return room.acceptEvent(createBody(sender, EventTypes.POWER_LEVELS, "", content));
    }
}

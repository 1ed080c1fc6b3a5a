package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.ModerationHistory.USERS;

import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.ModerationHistory.Node;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Properties of the ranked replay on random splits, and on forks after a witness of the healed levels. */
@Tag("slow")
class ForkPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.revocation.seeds", 2000);

    @Test
    void forksGiveNoRightThatTheCurrentLevelsDeny() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(ForkPropertyTest::keepsForkWithoutLevel))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void forksGiveNoRightAfterAnAdministratorSavedTheLevels() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(ForkPropertyTest::keepsForkAfterAdminWitness))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void forksRemoveNoUserWhomTheCreatorPromoted() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(ForkPropertyTest::keepsForkAgainstPromotedUser))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void forksUnderALostPromotionCancelNoWitness() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(WitnessedSplit::changesStateOnFork))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void canceledEventsCancelNoOtherEvent() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(seed -> DeputySplit.canceledEventCancelsAnother(seed, false)))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a canceled event can decide which of two events that cancel each other stands in the first trial",
            withExceptions = AssertionError.class)
    void canceledEventsDecideNoCycleOnRareSeeds() {
        assertThat(IntStream.of(1493, 6059, 9366).filter(seed -> DeputySplit.canceledEventCancelsAnother(seed, true)))
                .as("failing seeds")
                .isEmpty();
    }

    @Test
    void stateOmitsNoLiveEventThatFollowsTheEventOfItsKey() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(ForkPropertyTest::omitsLiveEvent))
                .as("failing seeds")
                .isEmpty();
    }

    static boolean keepsForkWithoutLevel(int seed) {
        return keepsForkWithoutLevel(seed, false);
    }

    static boolean keepsForkAfterAdminWitness(int seed) {
        return keepsForkWithoutLevel(seed, true);
    }

    private static boolean keepsForkWithoutLevel(int seed, boolean isWitnessByAdmin) {
        ModerationHistory history = new ModerationHistory(RoomVersion.WEFT_1, seed, 2 + seed % 2, true);
        PowerLevels levels = history.resolvedState.getPowerLevels();
        String witnessSender = USERS.stream()
                .skip(isWitnessByAdmin ? 1 : 0)
                .filter(userId -> levels.getUserLevel(userId) >= 100
                        && history.resolvedState.getMembership(userId) == Membership.JOIN)
                .findFirst()
                .orElse(null);
        if (witnessSender == null) {
            return false;
        }
        history.setLevel(witnessSender, "@unrelated:s", isWitnessByAdmin ? levels.getDefaultUserLevel() : 0);
        int forkIndex = history.nodes.size();
        USERS.stream()
                .filter(userId -> levels.getUserLevel(userId) < levels.getRequiredLevel(EventTypes.POWER_LEVELS, true))
                .filter(userId -> history.nodes.stream().noneMatch(node -> isUnboundChange(node, userId)))
                .toList()
                .forEach(userId -> history.appendForks(userId, 12, ForkPropertyTest::needsLevel));
        RoomState state = history.resolveAllEvents();
        return history.nodes.stream()
                .skip(forkIndex)
                .map(node -> node.event)
                .anyMatch(event -> state.eventIndexes.contains(event.index)
                        && levels.getUserLevel(event.getSender()) < Restrictions.computeThreshold(event, levels));
    }

    static boolean keepsForkAgainstPromotedUser(int seed) {
        ModerationHistory history = new ModerationHistory(RoomVersion.WEFT_1, seed, 2 + seed % 2);
        String target = USERS.getLast();
        PowerLevels levels = history.resolvedState.getPowerLevels();
        long targetLevel = Math.max(50, levels.getUserLevel(target) + 1);
        history.setLevel(target, targetLevel);
        int forkIndex = history.nodes.size();
        USERS.stream()
                .filter(userId -> !userId.equals(target) && levels.getUserLevel(userId) <= targetLevel)
                .forEach(userId ->
                        history.appendForks(userId, 60, body -> body.stateKey().endsWith(target)));
        RoomState state = history.resolveAllEvents();
        return history.nodes.stream()
                .skip(forkIndex)
                .anyMatch(node -> Restrictions.hasTarget(node.event)
                        && !node.descendsFrom(history.nodes.get(forkIndex - 1))
                        && state.eventIndexes.contains(node.event.index));
    }

    /** Only a higher user's demotion binds. Through {@code users_default}, a level can also rise above that of the sender. */
    private static boolean isUnboundChange(Node node, String userId) {
        return node.compareLevel(userId) < 0
                ? node.before.getPowerLevels().getUserLevel(userId) >= node.getRank()
                : node.compareLevel(userId) > 0 && node.getLevelAfter(userId) > node.getRank();
    }

    private static boolean needsLevel(EventBody body) {
        return !body.type().equals(EventTypes.MEMBER) || !body.sender().equals(body.stateKey());
    }

    static boolean omitsLiveEvent(int seed) {
        ModerationHistory history = new ModerationHistory(RoomVersion.WEFT_1, seed, 3);
        return history.nodes.stream().anyMatch(node -> {
            Node current = history.findResolvedNode(node);
            return !history.resolvedState.marks.canceled().contains(node.event.index)
                    && (current == null || (!node.equals(current) && node.event.hasInLineage(current.event)));
        });
    }
}

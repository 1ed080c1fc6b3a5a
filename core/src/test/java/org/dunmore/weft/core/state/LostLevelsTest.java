package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Rights that end in the ranked replay without a demotion, and events that a later merge makes live again. */
class LostLevelsTest {
    private static final String ADMIN = "@admin:north";
    private static final String PEER = "@peer:south";
    private static final String MODERATOR = "@mod:west";
    private static final String USER = "@user:east";
    private static final String DEPUTY = "@deputy:east";
    private static final String TARGET = "@target:home";
    private static final String TOPIC = "m.room.topic";
    private static final String PROMOTION = "{'users':{'@user:east':50}}";
    private static final String LEVELS =
            "{'users':{'@admin:north':100,'@peer:south':100,'@mod:west':50,'@target:home':-1}}";

    private final TestRoom room =
            TestRoom.createPublicRoom(RoomVersion.WEFT_1, Event.CURRENT_FORMAT, ADMIN, PEER, MODERATOR, USER, TARGET);
    private final int base = room.setPowerLevels(LEVELS);

    @ParameterizedTest
    @ValueSource(strings = {"{'users':{'@user:east':100}}", "{'users_default':100}", "{'ban':0}"})
    void lostLevelsAuthorizeNoBan(String edit) {
        int lost = setLevels(base, ADMIN, edit);
        int witness = appendWitness(lost, setLevels(base, CREATOR, "{}"));

        assertThat(resolveBranches(witness, banUser(lost, USER, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'state_default':0}", "{'events':{'m.room.topic':0}}"})
    void lostThresholdAuthorizesNoTopic(String edit) {
        int lost = setLevels(base, ADMIN, edit);

        assertThat(resolveBranches(appendWitness(lost, setLevels(base, CREATOR, "{}")), setTopic(lost, USER))
                        .get(TOPIC, ""))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"user:@admin:north", "server:north"})
    void lostDemotionAuthorizesNoSealOfItsTarget(String stateKey) {
        int lost = setLevels(base, ADMIN, "{'users':{'@admin:north':0}}");
        int sealed = room.acceptEvent(createBody(MODERATOR, EventTypes.SEAL, stateKey, "{'sealed':true}"));

        assertThat(resolveBranches(appendWitness(lost, setLevels(base, CREATOR, "{}")), sealed)
                        .get(EventTypes.SEAL, stateKey))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {PEER, CREATOR})
    void keepsChangesOfASplitUnderALostPromotion(String winningSender) {
        int changed = banUser(setLevels(base, ADMIN, PROMOTION), USER, TARGET);
        int winner = setLevels(base, winningSender, "{}");
        RoomState state = resolveBranches(appendWitness(changed, winner), setTopic(base, ADMIN));

        assertThat(state.getPowerLevels().getUserLevel(USER)).isZero();
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.BAN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'users_default':0}", "{'users_default':10,'users':{'@target:home':20}}"})
    void keepsABanUnderALostPromotionThatNoConcurrentEditRestricts(String edit) {
        int shared = setLevels(base, CREATOR, "{'users_default':10,'users':{'@target:home':10}}");
        int lost = setLevels(shared, ADMIN, "{'users_default':10,'users':{'@target:home':10,'@user:east':50}}");

        assertThat(resolveBranches(banUser(lost, USER, TARGET), setLevels(shared, CREATOR, edit))
                        .getMembership(TARGET))
                .isEqualTo(Membership.BAN);
    }

    @Test
    @ExpectedToFail(
            value = "a ban by a user below the lost level is no witness, so the fork is decided in an earlier round",
            withExceptions = AssertionError.class)
    void forkUnderALostPromotionCancelsNoBanByALowerUser() {
        int lost = setLevels(base, ADMIN, "{'users':{'@user:east':100}}");
        int banned = banUser(room.mergeBranches(lost, setLevels(base, CREATOR, "{}")), MODERATOR, USER);

        assertThat(resolveBranches(banned, banUser(lost, USER, MODERATOR)).getMembership(USER))
                .isEqualTo(Membership.BAN);
    }

    @Test
    void keepsABanThatALaterEditOfTheWinningLevelsPermits() {
        int lost = setLevels(base, ADMIN, PROMOTION);
        int winner = setLevels(setLevels(base, CREATOR, "{}"), PEER, PROMOTION);
        int witness = banUser(room.mergeBranches(lost, winner), CREATOR, "@unrelated:home");

        assertThat(resolveBranches(witness, banUser(lost, USER, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.BAN);
    }

    @Test
    @ExpectedToFail(
            value = "without a witness, a fork after the heal gives the same graph as a ban in the split",
            withExceptions = AssertionError.class)
    void lostPromotionAuthorizesNoBanAfterAHealWithoutModeration() {
        int lost = setLevels(base, ADMIN, PROMOTION);
        int healed = setTopic(room.mergeBranches(lost, setLevels(base, CREATOR, "{}")), CREATOR);

        assertThat(resolveBranches(healed, banUser(lost, USER, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail(
            value = "a change that arrives after a partial heal gives the same graph as a later fork",
            withExceptions = AssertionError.class)
    void keepsAChangeThatArrivesAfterAPartialHeal() {
        int lost = setLevels(base, ADMIN, PROMOTION);
        int changed = setTopic(lost, USER);

        assertThat(resolveBranches(appendWitness(lost, setLevels(base, CREATOR, "{}")), changed)
                        .get(TOPIC, ""))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {USER, MODERATOR})
    void anotherEditOnTheForkEvadesNoWitness(String editor) {
        String promotion = "{'users':{'@user:east':100}}";
        int lost = setLevels(base, ADMIN, promotion);
        int witness = appendWitness(lost, setLevels(base, CREATOR, "{}"));
        int edited = setLevels(lost, editor, promotion);

        assertThat(resolveBranches(setTopic(room.mergeBranches(witness, edited), PEER), banUser(edited, USER, TARGET))
                        .getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRankOutranksNoPromotionOfTheTarget(boolean isAfterHeal) {
        int lost = setLevels(base, ADMIN, "{'users':{'@mod:west':100}}");
        int winner = setLevels(base, PEER, "{}");
        int promoted = setLevels(
                isAfterHeal ? room.mergeBranches(lost, winner) : winner, PEER, "{'users':{'@target:home':100}}");

        assertThat(resolveBranches(promoted, banUser(lost, MODERATOR, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @Test
    void canceledRankOutranksNoPromotionOfTheTarget() {
        int canceled = setLevels(base, ADMIN, "{'users':{'@mod:west':100}}");
        int promoted = setLevels(banUser(base, CREATOR, ADMIN), CREATOR, "{'users':{'@target:home':75}}");

        assertThat(resolveBranches(promoted, banUser(canceled, MODERATOR, TARGET))
                        .getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'users':{'@deputy:east':100,'@mod:west':0}}", "{'users':{'@deputy:east':100},'ban':100}"})
    void canceledLevelsCancelNoBan(String edit) {
        int edited = setLevels(appendDeputy(base), DEPUTY, edit);
        RoomState state = resolveBranches(edited, banUser(banUser(base, PEER, USER), MODERATOR, TARGET));

        assertThat(state.getPowerLevels().getUserLevel(MODERATOR)).isEqualTo(50);
        assertThat(state.getPowerLevels().getBanLevel()).isEqualTo(50);
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.BAN);
    }

    @Test
    void eventWithACanceledJoinIsNoWitness() {
        int shared = room.setMembership("@new:west", "@new:west", "join");
        int lost = setLevels(shared, PEER, "{'users':{'@new:west':50}}");
        int banned = banUser(banUser(lost, "@new:west", TARGET), PEER, USER);
        int canceled = banUser(room.mergeBranches(lost, appendDeputy(shared)), DEPUTY, "@unrelated:home");
        RoomState state = resolveBranches(banned, canceled);

        assertThat(state.getMembership("@unrelated:home")).isNotEqualTo(Membership.BAN);
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.BAN);
    }

    @Test
    void levelsThatAWitnessCancelsThroughAnInviteCancelNoBan() {
        RoomState state = resolveDemotionAgainstWitness("@inviter:west");

        assertThat(state.getMembership(DEPUTY)).isEqualTo(Membership.NONE);
        assertThat(state.getPowerLevels().getUserLevel(MODERATOR)).isEqualTo(50);
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.BAN);
    }

    @Test
    void keepsLevelsAndAWitnessThatCancelEachOther() {
        RoomState state = resolveDemotionAgainstWitness(MODERATOR);

        assertThat(state.getPowerLevels().getUserLevel(MODERATOR)).isZero();
        assertThat(state.getMembership("@unrelated:home")).isEqualTo(Membership.BAN);
    }

    @Test
    void lostLevelsReplaceNoCanceledLevels() {
        int first = setLevels(base, PEER, "{}");
        int promoted = setLevels(base, ADMIN, PROMOTION);
        int lost = setLevels(first, PEER, "{'kick':40}");
        int canceled = setLevels(promoted, MODERATOR, "{'users':{'@user:east':50,'@new:west':10}}");
        int topic = setTopic(room.mergeBranches(lost, canceled), USER);
        RoomState state = resolveBranches(topic, banUser(base, CREATOR, MODERATOR));

        assertThat(state.getPowerLevels().getUserLevel(USER)).isEqualTo(50);
        assertThat(state.get(TOPIC, "")).isNotNull();
    }

    @Test
    void canceledBanProtectsNoOtherBanOfItsSender() {
        int shared = room.setMembership(DEPUTY, DEPUTY, "join");
        int lost = setLevels(shared, PEER, "{'users':{'@user:east':100}}");
        int banned = banUser(setLevels(shared, ADMIN, "{'users':{'@deputy:east':100}}"), DEPUTY, USER);
        RoomState state = resolveBranches(banned, banUser(banUser(lost, USER, DEPUTY), USER, TARGET));

        assertThat(state.getMembership(USER)).isEqualTo(Membership.BAN);
        assertThat(state.getMembership(DEPUTY)).isEqualTo(Membership.JOIN);
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.JOIN);
    }

    @Test
    void forkCancelsNoLevelsOfItsWitness() {
        int shared = room.setMembership(DEPUTY, DEPUTY, "join");
        int lost = setLevels(shared, PEER, "{'users':{'@user:east':100}}");
        String levels = "{'users':{'@deputy:east':100}}";
        int promoted = setLevels(shared, ADMIN, levels);
        int sibling = setLevels(promoted, ADMIN, levels);
        int winner = setLevels(promoted, DEPUTY, levels);
        int witness = setLevels(room.mergeBranches(lost, sibling, winner), ADMIN, levels);
        RoomState state = resolveBranches(witness, banUser(banUser(lost, USER, DEPUTY), USER, TARGET));

        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.JOIN);
    }

    @Test
    @ExpectedToFail(
            value = "the last step of a round makes a cycle effective, also an event whose join that step cancels",
            withExceptions = AssertionError.class)
    void levelsInACycleNeedTheJoinOfTheirSender() {
        room.setJoinRule("invite");
        int shared = room.frontier;
        room.setMembership(ADMIN, DEPUTY, "leave");
        setJoinRule(room.frontier, ADMIN, "public");
        int lost = setLevels(room.frontier, ADMIN, "{'users':{'@user:east':100}}");
        int winner = setLevels(shared, PEER, "{'users':{'@deputy:east':100}}");
        int closed = setJoinRule(winner, PEER, "invite");
        int opened = setJoinRule(lost, USER, "public");
        room.mergeBranches(lost, winner);
        int joined = room.setMembership(DEPUTY, DEPUTY, "join");
        int edited = setLevels(joined, DEPUTY, "{'users':{'@deputy:east':100},'ban':100}");
        RoomState state = resolveBranches(closed, opened, edited);

        assertThat(state.getPowerLevels().getBanLevel())
                .isEqualTo(state.getMembership(DEPUTY) == Membership.JOIN ? 100 : 50);
    }

    @Test
    void keepsABanThatNeedsNoLostLevels() {
        int lost = setLevels(base, ADMIN, "{'users':{'@mod:west':100}}");
        int witness = appendWitness(lost, setLevels(base, CREATOR, "{}"));

        assertThat(resolveBranches(witness, banUser(lost, MODERATOR, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.BAN);
    }

    @Test
    void keepsABanUnderAPromotionThatWins() {
        int promoted = setLevels(base, CREATOR, "{'users':{'@user:east':50}}");
        int lost = setLevels(base, ADMIN, "{}");

        assertThat(resolveBranches(lost, banUser(promoted, USER, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.BAN);
    }

    @Test
    void userCannotRestoreAPromotionThatLostToAnEqualRank() {
        String promotion = "{'users':{'@user:east':100}}";
        int lost = setLevels(base, ADMIN, promotion);
        int witness = appendWitness(lost, setLevels(base, PEER, "{}"));
        RoomState state = resolveBranches(witness, banUser(setLevels(lost, USER, promotion), USER, TARGET));

        assertThat(state.getPowerLevels().getUserLevel(USER)).isZero();
        assertThat(state.getMembership(TARGET)).isEqualTo(Membership.JOIN);
    }

    @Test
    void lowerDefaultBindsAUserWhoseEqualEntryWasRemoved() {
        int listed = setLevels(base, CREATOR, "{'users_default':50,'users':{'@user:east':50}}");
        int lowered = setLevels(setLevels(listed, CREATOR, "{'users_default':50}"), CREATOR, "{}");

        assertThat(resolveBranches(lowered, banUser(listed, USER, TARGET)).getMembership(TARGET))
                .isEqualTo(Membership.JOIN);
    }

    @Test
    void ownDemotionOnAForkCancelsNoBan() {
        int banned = banUser(base, MODERATOR, TARGET);

        assertThat(resolveBranches(banned, setLevels(base, MODERATOR, "{'users':{'@mod:west':0}}"))
                        .getMembership(TARGET))
                .isEqualTo(Membership.BAN);
    }

    @Test
    void rejectsAMessageAfterARevivedBanWithoutAnEarlierResolution() {
        int demoted = setLevels(base, ADMIN, "{'users':{'@mod:west':0}}");
        int partlyHealed = setTopic(room.mergeBranches(demoted, banUser(base, MODERATOR, TARGET)), PEER);
        room.mergeBranches(partlyHealed, banUser(base, CREATOR, ADMIN));

        assertThat(room.findViolation(createBody(TARGET, EventTypes.MESSAGE, null, "{}")))
                .isNotNull();
        assertThat(room.getState().getMembership(TARGET)).isEqualTo(Membership.BAN);
    }

    @Test
    void oldForkAppliesNoBanThatWasCanceledBeforeAJoin() {
        String newcomer = "@new:east";
        int healed = room.mergeBranches(banUser(base, MODERATOR, newcomer), banUser(base, PEER, MODERATOR));
        room.setMembership(ADMIN, newcomer, "invite");
        int joined = room.setMembership(newcomer, newcomer, "join");
        int adminBanned = banUser(healed, CREATOR, ADMIN);

        assertThat(resolveBranches(joined, adminBanned, setTopic(base, PEER)).getMembership(newcomer))
                .isEqualTo(Membership.JOIN);
    }

    @Test
    void resolvesManyLostLevelsInLinearWork() {
        int eventCount = Integer.getInteger("weft.state.events", 4000);
        int[] tips = new int[eventCount + 1];
        tips[0] = base;
        IntStream.range(0, eventCount).forEach(index -> {
            int lost = setLevels(tips[0], ADMIN, "{'users':{'@user:east':50}}");
            tips[index + 1] = banUser(lost, USER, TARGET);
            tips[0] = appendWitness(lost, setLevels(tips[0], CREATOR, "{}"));
        });
        room.mergeBranches(tips);
        long workBefore = room.graph.getWorkCount();

        assertThat(room.getState().getMembership(TARGET)).isEqualTo(Membership.JOIN);
        assertThat(room.graph.getWorkCount() - workBefore).isLessThan(10L * room.graph.graph.size());
    }

    /** Has an administrator ban an unrelated user after the heal. */
    private int appendWitness(int lost, int winner) {
        return banUser(room.mergeBranches(lost, winner), PEER, "@unrelated:home");
    }

    /**
     * {@link #DEPUTY} is invited under lost levels and demotes {@link #MODERATOR}. A ban of {@code inviter} under the same
     * levels cancels the witness in the first trial, so the demotion and the witness are both in the round's remainder.
     */
    private RoomState resolveDemotionAgainstWitness(String inviter) {
        String levels = "{'invite':50,'users':{'@deputy:east':100,'@witness:west':100,'@inviter:west':50%s}}";
        room.setMembership("@inviter:west", "@inviter:west", "join");
        setLevels(room.frontier, CREATOR, levels.formatted(""));
        int shared = room.setJoinRule("invite");
        int lost = setLevels(shared, ADMIN, levels.formatted(",'@user:east':100"));
        room.setMembership(USER, DEPUTY, "invite");
        int joined = room.setMembership(DEPUTY, DEPUTY, "join");
        int inviterBanned = banUser(lost, USER, inviter);
        int winner = setLevels(shared, PEER, levels.formatted(""));
        int demoted = setLevels(room.mergeBranches(joined, winner), DEPUTY, levels.formatted(",'@mod:west':0"));
        room.frontier = winner;
        room.setMembership(inviter, "@witness:west", "invite");
        int invited = room.setMembership("@witness:west", "@witness:west", "join");
        int witness = banUser(room.mergeBranches(lost, invited), "@witness:west", "@unrelated:home");
        return resolveBranches(banUser(witness, MODERATOR, TARGET), demoted, inviterBanned);
    }

    /** Closes the room, has {@link #USER} invite {@link #DEPUTY}, and has {@link #ADMIN} promote that user to 100. */
    private int appendDeputy(int frontier) {
        room.frontier = frontier;
        room.acceptEvent(createBody(MODERATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}"));
        room.setMembership(USER, DEPUTY, "invite");
        return setLevels(room.setMembership(DEPUTY, DEPUTY, "join"), ADMIN, "{'users':{'@deputy:east':100}}");
    }

    /** Writes {@link #LEVELS} with the properties and the entries of {@code edit}. */
    private int setLevels(int frontier, String sender, String edit) {
        ObjectNode content = Json.MAPPER
                .readerForUpdating(Json.MAPPER.readTree(LEVELS.replace('\'', '"')))
                .readValue(edit.replace('\'', '"'));
        room.frontier = frontier;
        return room.acceptEvent(createBody(sender, EventTypes.POWER_LEVELS, "", content.toString()));
    }

    private int banUser(int frontier, String sender, String target) {
        room.frontier = frontier;
        return room.setMembership(sender, target, "ban");
    }

    private int setJoinRule(int frontier, String sender, String joinRule) {
        room.frontier = frontier;
        return room.acceptEvent(createBody(sender, EventTypes.JOIN_RULES, "", "{'join_rule':'" + joinRule + "'}"));
    }

    private int setTopic(int frontier, String sender) {
        room.frontier = frontier;
        return room.acceptEvent(createBody(sender, TOPIC, "", "{}"));
    }

    private RoomState resolveBranches(int... frontiers) {
        room.mergeBranches(frontiers);
        return room.getState();
    }
}

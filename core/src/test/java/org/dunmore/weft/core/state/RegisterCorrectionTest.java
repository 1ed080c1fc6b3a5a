package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.inviteUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.setJoinRule;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setSeal;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;
import static org.dunmore.weft.core.state.RegisterChange.unbanUser;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;

/** The corrections of docs/spec/registers.md. Each test also fixes the released result of {@code WEFT_2}, which must not change. */
class RegisterCorrectionTest extends RegisterRoomFixture {
    private final boolean isCorrected;

    RegisterCorrectionTest(RoomVersion version, int seed) {
        super(version, seed);
        isCorrected = version == RoomVersion.WEFT_3;
    }

    @Test
    void demotionThatLosesCancelsNoBan() {
        forkBase(setLevel(CREATOR, DEPUTY, 50));

        assertHoldsOnlyIfCorrected(forkBase(setLevel(ADMIN, DEPUTY, null), banUser(MODERATOR, DEPUTY)));
    }

    @Test
    void promotionThatLosesCancelsNoBan() {
        forkBase(setLevel(PEER, MEMBER, 50));

        assertHoldsOnlyIfCorrected(forkBase(setLevel(ADMIN, MEMBER, 10), banUser(MODERATOR, MEMBER)));
    }

    @Test
    void demotionThatWinsCancelsABanByAUserOfTheNewLevel() {
        int shared = forkBase(setLevel(CREATOR, USERS_DEFAULT, 75));
        room.appendChain(shared, setLevel(CREATOR, MEMBER, 50));

        assertCanceled(room.appendChain(shared, setLevel(ADMIN, USERS_DEFAULT, 0), banUser(MODERATOR, MEMBER)));
    }

    @Test
    void raisedDefaultCancelsNoBanOfAUserWhoKeepsTheirLevel() {
        appendEvent(base, setLevel(ADMIN, USERS_DEFAULT, 50), setLevel(ADMIN, MEMBER, 0));

        assertHoldsOnlyIfCorrected(forkBase(banUser(MODERATOR, MEMBER)));
    }

    @Test
    void raisedDefaultCancelsNoBanOfAUserWhomALowerUserGaveAnEntry() {
        forkBase(setLevel(MODERATOR, MEMBER, 10), setLevel(CREATOR, USERS_DEFAULT, 75));

        assertHoldsOnlyIfCorrected(forkBase(banUser(DEPUTY, MEMBER)));
    }

    @Test
    void raisedDefaultCancelsABanIfAHigherUserCancelsTheEntry() {
        int entry = forkBase(setLevel(MODERATOR, MEMBER, 10));
        room.appendChain(entry, setLevel(CREATOR, USERS_DEFAULT, 75));
        forkBase(kickUser(ADMIN, MODERATOR));

        assertCanceled(entry, forkBase(banUser(DEPUTY, MEMBER)));
    }

    @Test
    void loweredDefaultCancelsNoBanByAUserWhoKeepsTheirLevel() {
        int shared = forkBase(setLevel(CREATOR, BYSTANDER, 0), setLevel(CREATOR, USERS_DEFAULT, 50));
        appendEvent(shared, setLevel(ADMIN, USERS_DEFAULT, 0), setLevel(ADMIN, MEMBER, 50));

        assertHoldsOnlyIfCorrected(room.appendChain(shared, banUser(MEMBER, BYSTANDER)));
    }

    @Test
    void removalOfAnEntryThatEqualsTheNewDefaultCancelsNothing() {
        appendEvent(base, setLevel(ADMIN, USERS_DEFAULT, 50), setLevel(ADMIN, MODERATOR, null));

        assertHoldsOnlyIfCorrected(forkBase(setTopic(MODERATOR)));
    }

    @Test
    void removalCompetesWithTheDefaultThatItsEventSets() {
        appendEvent(base, setLevel(ADMIN, USERS_DEFAULT, 50), setLevel(ADMIN, MODERATOR, null));
        forkBase(setLevel(CREATOR, MODERATOR, 10));

        assertLevels(Map.of(MODERATOR, isCorrected ? 10 : 50));
    }

    @Test
    void raisedMessageLevelCancelsNoRedactionIfItsLevelIsKept() {
        int shared = forkBase(setLevel(CREATOR, "redact", 0));
        appendEvent(shared, setLevel(CREATOR, "events_default", 50), setLevel(CREATOR, "events/m.room.redaction", 0));

        assertThat(room.graph
                        .createRightCheck(shared, MEMBER, room.frontier, _ -> false)
                        .permitsRedaction())
                .isEqualTo(isCorrected);
    }

    @Test
    void canceledThresholdOfATypeEvadesNoRaisedDefault() {
        forkBase(setLevel(CREATOR, "state_default", 100));
        forkBase(setLevel(DEPUTY, "events/m.room.power_levels", 50), setLevel(DEPUTY, MEMBER, 75));

        assertLevels(Map.of(MEMBER, isCorrected ? 0 : 75));
    }

    @Test
    void canceledDemotionPermitsNoSealOfAUserWhomTheDefaultRaised() {
        forkBase(setLevel(CREATOR, USERS_DEFAULT, 100));
        int seal = forkBase(setLevel(MODERATOR, MEMBER, 10), setSeal(DEPUTY, "user:" + MEMBER, true));

        assertThat(isCanceled(seal)).isEqualTo(isCorrected);
    }

    @Test
    void removalThatPromotesToItsSendersLevelCancelsAKickByAnEqualUser() {
        int shared = forkBase(setLevel(CREATOR, MEMBER, 0), setLevel(CREATOR, USERS_DEFAULT, 100));
        int kick = room.appendChain(shared, kickUser(PEER, MEMBER));
        room.appendChain(shared, setTopic(ADMIN), setLevel(ADMIN, MEMBER, null));

        assertThat(isCanceled(kick)).isEqualTo(isCorrected);
    }

    @Test
    void banHoldsIfOneOfTwoDemotionsOfItsTargetIsCanceled() {
        mergeEqualChanges(base, setLevel(ADMIN, DEPUTY, 0), setLevel(PEER, DEPUTY, 0));

        assertHoldsWithoutAdmin(banUser(MODERATOR, DEPUTY));
    }

    @Test
    void banHoldsIfOneOfTwoPromotionsOfItsSenderIsCanceled() {
        mergeEqualChanges(base, setLevel(ADMIN, MEMBER, 50), setLevel(PEER, MEMBER, 50));

        assertHoldsWithoutAdmin(banUser(MEMBER, BYSTANDER));
    }

    @Test
    void joinHoldsIfOneOfTwoInvitesIsCanceled() {
        mergeEqualChanges(
                forkBase(setJoinRule(CREATOR, "invite")),
                inviteUser(ADMIN, SECOND_MODERATOR),
                inviteUser(PEER, SECOND_MODERATOR));

        assertHoldsWithoutAdmin(joinRoom(SECOND_MODERATOR));
    }

    @Test
    void joinHoldsIfOneOfTwoUnbansIsCanceled() {
        mergeEqualChanges(forkBase(banUser(CREATOR, MEMBER)), unbanUser(ADMIN, MEMBER), unbanUser(PEER, MEMBER));

        assertHoldsWithoutAdmin(joinRoom(MEMBER));
        assertMembership(MEMBER, isCorrected ? Membership.JOIN : Membership.LEAVE);
    }

    @Test
    void joinHoldsIfOneOfTwoOpeningsIsCanceled() {
        mergeEqualChanges(
                forkBase(setJoinRule(CREATOR, "invite")), setJoinRule(ADMIN, "public"), setJoinRule(PEER, "public"));

        assertHoldsWithoutAdmin(joinRoom(SECOND_MODERATOR));
    }

    /** Appends two concurrent changes, of which {@code winner} is the deeper one. */
    private void mergeEqualChanges(int shared, RegisterChange winner, RegisterChange loser) {
        room.appendChain(shared, setTopic(ADMIN), winner);
        room.appendChain(shared, loser);
    }

    /** Appends {@code change} after all events, and then a third side that cancels the changes of ADMIN. */
    private void assertHoldsWithoutAdmin(RegisterChange change) {
        int after = room.appendAfterAll(change);
        forkBase(banUser(CREATOR, ADMIN));

        assertHoldsOnlyIfCorrected(after);
    }

    private void assertHoldsOnlyIfCorrected(int frontierAfter) {
        assertThat(isCanceled(frontierAfter)).isEqualTo(!isCorrected);
    }

    private boolean isCanceled(int frontierAfter) {
        return room.isCanceled(room.nodes.get(FrontierTable.getSingletonElement(frontierAfter)));
    }

    private void appendEvent(int before, RegisterChange... changes) {
        assertThat(room.tryAppend(before, List.of(changes))).isNotEqualTo(RegisterHistory.REJECTED);
    }
}

package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Examples, and bounds on the deterministic work count for large and hostile histories. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
class StateGraphTest {
    private static final String ATTACKER = "@attacker:east";
    private static final int FORK_COUNT = 10_000;

    private final TestRoom room;

    StateGraphTest(RoomVersion version) {
        room = TestRoom.createPublicRoom(version, Event.CURRENT_FORMAT, ATTACKER, "@mod:west");
    }

    @Test
    void reportsDifferencesAndDigest() {
        RoomState before = room.getState();
        room.setMembership(CREATOR, ATTACKER, "ban");
        room.setPowerLevels("{'redact':7}");
        List<String> differences = new ArrayList<>();
        room.getState()
                .forEachDifference(
                        before,
                        (oldEvent, newEvent) ->
                                differences.add(StateEvent.getMembershipOrNone(oldEvent) + " " + newEvent.getType()));

        assertThat(differences).containsExactlyInAnyOrder("JOIN m.room.member", "NONE m.room.power_levels");
        assertThat(before.getMembership(ATTACKER)).isEqualTo(Membership.JOIN);
        assertThat(room.getState().getPowerLevels().getRedactLevel()).isEqualTo(7);
        assertThat(room.getState().getJoinRule()).isEqualTo("public");
        assertThat(room.getState().computeDigest()).isNotEqualTo(before.computeDigest());
        assertThat(RoomState.EMPTY.computeDigest()).isEqualTo(Sha256.hash(new byte[0]));
    }

    @Test
    void writesOnlyOnCommit() {
        assertThat(countStoredBytes()).isZero();
        room.graph.commit();
        long committedBytes = countStoredBytes();
        int committed = room.frontier;
        room.setMembership("@new:east", "@new:east", "join");
        room.frontier = committed;
        room.graph.rollback();
        assertThat(room.findViolation(TestEvents.createMemberBody(ATTACKER, "@unknown:east", "ban")))
                .isNotNull();
        room.graph.commit();
        assertThat(List.of(ATTACKER, "@new:east", "@unknown:east"))
                .filteredOn(room.graph::namesUser)
                .containsExactly(ATTACKER);
        assertThat(countStoredBytes()).isPositive().isEqualTo(committedBytes);
    }

    @Test
    void ordersReplacementOfSealAfterSeal() {
        room.setPowerLevels("{'users':{'@mod:west':50}}");
        int sealed = room.acceptEvent(createBody("@mod:west", EventTypes.SEAL, "server:east", "{}"));
        int replaced = room.acceptEvent(createBody(CREATOR, EventTypes.SEAL, "server:east", "{}"));
        room.frontier = sealed;
        room.mergeBranches(replaced, room.setJoinRule("invite"));
        assertThat(room.graph
                        .getStateEvent(room.frontier, EventTypes.SEAL, "server:east")
                        .getSender())
                .isEqualTo(CREATOR);
    }

    @Test
    void reloadsDeepHistoryWithoutResolving() {
        for (int i = 0; i < 20_000; i++) {
            int base = room.frontier;
            int left = room.setPowerLevels("{'ban':" + i + "}");
            room.frontier = base;
            room.mergeBranches(left, addProfileChange());
        }
        byte[] digest = room.getState().computeDigest();
        room.commitAndReload();
        assertThat(room.getState().computeDigest()).isEqualTo(digest);
        assertThat(room.getState().getPowerLevels().getBanLevel()).isEqualTo(19_999);
        assertThat(room.graph.getWorkCount()).isLessThan(100_000);
    }

    @Test
    void mergesForksInLinearWorkAndSpace() {
        int[] forks = createForks(Collections.nCopies(FORK_COUNT, room.frontier));
        for (int start = 0; start < FORK_COUNT; start += Event.MAX_PARENTS) {
            int[] inputs = Arrays.copyOfRange(forks, start, start + Event.MAX_PARENTS + 1);
            inputs[Event.MAX_PARENTS] = room.frontier;
            room.mergeBranches(inputs);
        }
        int wide = room.frontier;
        assertThat(room.getState().get(EventTypes.MEMBER, ATTACKER).getTimestamp())
                .isGreaterThan(TestRoom.NOW_MILLIS + FORK_COUNT);
        assertWorkAndSpacePerEvent(FORK_COUNT);

        room.commitAndReload();
        int[] secondForks = createForks(Collections.nCopies(FORK_COUNT, wide));
        assertThat(room.mergeBranches(wide, forks[0], secondForks[0])).isEqualTo(secondForks[0]);
        assertWorkAndSpacePerEvent(2 * FORK_COUNT);
    }

    @Test
    void storesGrowingFrontiersInLinearSpace() {
        for (int fork : createForks(Collections.nCopies(FORK_COUNT / 4, room.frontier))) {
            room.mergeBranches(room.frontier, fork);
        }
        assertWorkAndSpacePerEvent(FORK_COUNT / 4);
    }

    @Test
    void forksFromOldFrontiersInLinearWork() {
        List<Integer> bases = new ArrayList<>();
        for (int i = 0; i < FORK_COUNT; i++) {
            bases.add(addProfileChange());
        }
        Collections.shuffle(bases, new Random(1));
        int[] forks = createForks(bases);
        for (int i = 1; i < FORK_COUNT; i++) {
            assertThat(room.mergeBranches(forks[i], bases.get(i))).isEqualTo(forks[i]);
        }
        assertWorkAndSpacePerEvent(2 * FORK_COUNT);
    }

    @Test
    void mergesWideFrontiersAfterReload() {
        int[] forks = createForks(Collections.nCopies(600, room.frontier));
        int[] wideFrontiers = new int[3];
        for (int i = 0; i < wideFrontiers.length; i++) {
            // One event that covers a third of the forks, and the next third uncovered.
            room.mergeBranches(Arrays.copyOfRange(forks, 200 * i, 200 * i + 200));
            int covering = addProfileChange();
            int nextStart = 200 * ((i + 1) % 3);
            wideFrontiers[i] = room.mergeBranches(
                    covering, room.mergeBranches(Arrays.copyOfRange(forks, nextStart, nextStart + 200)));
        }
        int expected = room.mergeBranches(wideFrontiers.clone());
        room.commitAndReload();
        assertThat(room.mergeBranches(wideFrontiers)).isEqualTo(expected);
        assertThat(FrontierTable.isSingleton(expected)).isFalse();
    }

    @Test
    void findsUsersWithCollidingHashCodes() {
        List<String> users = IntStream.range(1 << 14, 1 << 15)
                .mapToObj(number ->
                        "@" + Integer.toBinaryString(number).replace("0", "Aa").replace("1", "BB") + ":east")
                .toList();
        assertThat(users.stream().map(String::hashCode).distinct()).hasSize(1);
        users.forEach(user -> room.setMembership(user, user, "join"));
        room.commitAndReload();
        assertThat(users).allMatch(user -> room.getState().getMembership(user) == Membership.JOIN);
    }

    private int[] createForks(List<Integer> bases) {
        return bases.stream()
                .mapToInt(base -> {
                    room.frontier = base;
                    return addProfileChange();
                })
                .toArray();
    }

    private int addProfileChange() {
        return room.setMembership(ATTACKER, ATTACKER, "join");
    }

    private void assertWorkAndSpacePerEvent(int eventCount) {
        room.graph.commit();
        assertThat(room.graph.getWorkCount()).isLessThan(20L * eventCount);
        assertThat(countStoredBytes()).isLessThan(150L * eventCount);
    }

    private long countStoredBytes() {
        long[] byteCount = {0};
        room.store.scan(new byte[] {0x20}, new byte[] {0x30}, (key, value) -> {
            byteCount[0] += key.length + value.length;
            return true;
        });
        return byteCount[0];
    }
}

package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for repairs is near-linear and sliced. Allocated bytes measure its work, whatever the machine's load is. */
@Tag("slow")
class RepairCostTest extends ThreeServerRoom {
    private static final int CHANGE_COUNT = 2000;
    private static final int EDITOR_COUNT = 500;
    private static final int BAN_COUNT = 100;
    private static final int BAN_BYTES = 50_000;
    private static final int REDACTION_COUNT = 50;
    private static final long MAX_BYTES_PER_CHANGE = 50_000;

    RepairCostTest() {
        super(RoomVersion.MATRIX_12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchesManyLostDemotionsInSlices(boolean hasSenderLeft) {
        for (int index = 1; index <= CHANGE_COUNT; index++) {
            setLevel(westAdmin, moderator, index % 2);
        }
        if (hasSenderLeft) {
            westAdmin.setMembership(room, westAdmin, "leave");
        }
        setLevel(eastAdmin, member, 10);
        exchangeEvents();
        west.runTasks();
        assertThat(getLevel(moderator)).as("the level after the first slice").isEqualTo(50);

        long startBytes = getAllocatedBytes();
        west.advanceSeconds(CHANGE_COUNT / 10);

        assertThat(getAllocatedBytes() - startBytes).isLessThan(CHANGE_COUNT * MAX_BYTES_PER_CHANGE);
        assertThat(getLevel(moderator)).isEqualTo(hasSenderLeft ? 50 : 0);
    }

    @Test
    void checksManyGrantsAgainstManyConcurrentLevels() {
        setLevel(westAdmin, moderator, 0);
        for (int index = 1; index <= CHANGE_COUNT; index++) {
            setLevel(westAdmin, bystander, index % 2);
            setLevel(eastAdmin, member, index % 2);
        }
        exchangeEvents();
        west.advanceSeconds(CHANGE_COUNT / 10);
        assertThat(getLevel(moderator)).isZero();
        west.restartServer(west.copyStore());

        long startBytes = getAllocatedBytes();
        west.advanceSeconds(CHANGE_COUNT / 10);

        assertThat(getAllocatedBytes() - startBytes).isLessThan(2 * CHANGE_COUNT * MAX_BYTES_PER_CHANGE);
    }

    @Test
    void readsEachConcurrentBanOnceForAllRedactions() {
        List<EventId> textIds = IntStream.range(0, REDACTION_COUNT)
                .mapToObj(index -> creator.sendText(room, "text"))
                .toList();
        exchangeEvents();
        String content = "{'membership':'ban','reason':'" + "x".repeat(BAN_BYTES) + "'}";
        for (int index = 0; index < BAN_COUNT; index++) {
            creator.setState(room, EventTypes.MEMBER, moderator.id(), content);
        }
        textIds.forEach(id -> moderator.redactEvent(room, id));
        exchangeEvents();

        long startBytes = getAllocatedBytes();
        textIds.forEach(
                id -> assertThat(bystander.getEvent(room, id).get("content").has("body"))
                        .isTrue());

        assertThat(getAllocatedBytes() - startBytes).isLessThan(10L * BAN_COUNT * BAN_BYTES);
    }

    /** Each redaction follows other power levels, and the newest is read first, as in backward pagination. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evaluatesRedactionsIndependentlyOfTheNumberOfLevelsEvents(boolean hasRevokedEditor) {
        List<EventId> textIds = IntStream.range(0, REDACTION_COUNT)
                .mapToObj(index -> creator.sendText(room, "text"))
                .toList();
        exchangeEvents();
        for (int index = 1; index <= CHANGE_COUNT; index++) {
            setLevel(eastAdmin, member, index % 2);
        }
        for (EventId textId : textIds) {
            setLevel(eastAdmin, member, 0);
            moderator.redactEvent(room, textId);
        }
        if (hasRevokedEditor) {
            creator.setMembership(room, eastAdmin, "ban");
        }
        exchangeEvents();

        assertRedactionsAreCheap(textIds);
    }

    @Test
    void evaluatesRedactionsIndependentlyOfTheNumberOfEditors() {
        assertRedactionsAfterEditorsAreCheap(() -> creator.setMembership(room, westAdmin, "ban"));
    }

    @Test
    void concurrentDemotionChecksOnlyItsTargetAmongTheEditors() {
        assertRedactionsAfterEditorsAreCheap(() -> setLevel(creator, westAdmin, 0));
    }

    @Test
    void manyConcurrentRevocationsCheckOnlyTheirTargetsAmongTheEditors() {
        assertRedactionsAfterEditorsAreCheap(
                () -> IntStream.range(0, 17).forEach(_ -> creator.setMembership(room, westAdmin, "ban")));
    }

    private void assertRedactionsAfterEditorsAreCheap(Runnable concurrentChange) {
        List<EventId> textIds = IntStream.range(0, REDACTION_COUNT)
                .mapToObj(index -> creator.sendText(room, "text"))
                .toList();
        editLevels(creator, content -> content.withObjectProperty("events").put(EventTypes.POWER_LEVELS, 0));
        exchangeEvents();
        concurrentChange.run();
        for (int index = 0; index < EDITOR_COUNT; index++) {
            TestUser editor = east.getUser("editor" + index);
            editor.joinRoom(room);
            editLevels(editor, content -> content.put("editor", editor.id()));
        }
        textIds.forEach(id -> moderator.redactEvent(room, id));
        exchangeEvents();

        assertRedactionsAreCheap(textIds);
    }

    private void assertRedactionsAreCheap(List<EventId> textIds) {
        bystander.getEvent(room, textIds.getLast());

        long startBytes = getAllocatedBytes();
        textIds.reversed()
                .forEach(id -> assertThat(
                                bystander.getEvent(room, id).get("content").has("body"))
                        .isFalse());

        assertThat(getAllocatedBytes() - startBytes).isLessThan(REDACTION_COUNT * MAX_BYTES_PER_CHANGE);
    }

    private static long getAllocatedBytes() {
        return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}

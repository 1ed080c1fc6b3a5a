package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.ObjIntConsumer;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.event.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The released room versions must give the verdicts and states that their release recorded, however the work is divided. */
class ReleasedResolutionTest {
    /** Holds the facts of a few hundred events, so that a replay finds some cached and derives the others. */
    private static final long SMALL_CACHE_BYTES = 200 << 10;

    private static final long SLICE_WORK = 300;

    @ParameterizedTest
    @CsvFileSource(resources = "/released-resolutions.csv")
    void resultsEqualTheRecordedOnes(int seed, long causalHash, long rankedHash) {
        assertThat(computeHash(RoomVersion.MATRIX_12, seed)).as("version 12").isEqualTo(causalHash);
        assertThat(computeHash(RoomVersion.WEFT_1, seed)).as("ranked").isEqualTo(rankedHash);
    }

    @ParameterizedTest
    @EnumSource(names = {"MATRIX_12", "WEFT_1"})
    void longReplayRunsInShortSlices(RoomVersion version) {
        TestRoom room = TestRoom.createPublicRoom(version, Event.CURRENT_FORMAT);
        room.graph.caches.setCoroutineFactory(TestCoroutine::new);
        int base = room.frontier;
        int frontier = room.mergeBranches(appendKicks(room, base, 10_000), appendKicks(room, base, 10_000));

        int sliceCount = 0;
        for (boolean isDone = false; !isDone; sliceCount++) {
            long startWork = room.graph.getWorkCount();
            isDone = room.graph.prepareState(frontier, 1000);
            assertThat(room.graph.getWorkCount() - startWork).isLessThan(10_000);
        }

        assertThat(sliceCount).isGreaterThan(10);
        long endWork = room.graph.getWorkCount();
        assertThat(room.getState().size()).isEqualTo(103);
        assertThat(room.graph.getWorkCount()).isEqualTo(endWork);
    }

    @Test
    @ExpectedToFail(value = "each pack replays all state events since the split", withExceptions = AssertionError.class)
    void healOfVersion12IsLinearInItsStateEvents() {
        assertLinearHeal(RoomVersion.MATRIX_12);
    }

    @Test
    @ExpectedToFail(value = "each pack replays all state events since the split", withExceptions = AssertionError.class)
    void healOfARankedRoomIsLinearInItsStateEvents() {
        assertLinearHeal(RoomVersion.WEFT_1);
    }

    private static void assertLinearHeal(RoomVersion version) {
        assertThat(measureHealWork(version, 32)).isLessThan(2 * 4 * measureHealWork(version, 8));
    }

    /** Returns the work of resolving one side with the other after each of that side's {@code packCount} packs. */
    private static long measureHealWork(RoomVersion version, int packCount) {
        int kicksPerPack = 100;
        TestRoom room = TestRoom.createPublicRoom(version, Event.CURRENT_FORMAT);
        int remoteSide = room.frontier;
        int localSide = appendKicks(room, remoteSide, packCount * kicksPerPack);
        long startWork = room.graph.getWorkCount();
        for (int count = 0; count < packCount; count++) {
            remoteSide = appendKicks(room, remoteSide, kicksPerPack);
            room.graph.getState(room.mergeBranches(localSide, remoteSide));
        }
        return room.graph.getWorkCount() - startWork;
    }

    /** Appends {@code count} joins and kicks to {@code frontier}, and returns the frontier after them. */
    private static int appendKicks(TestRoom room, int frontier, int count) {
        room.frontier = frontier;
        for (int index = 0; index < count; index++) {
            String userId = "@user" + index % 100 + ":east";
            room.setMembership(userId, userId, "join");
            room.setMembership(TestRoom.CREATOR, userId, "leave");
        }
        return room.frontier;
    }

    /** Pauses the resolution of a frontier with uncommitted events, and then removes those. */
    private static void abandonImport(StateGraph graph, int frontier, Random random) {
        graph.commit();
        int fork = FrontierTable.getSingleton(1 + random.nextInt(graph.graph.size() - 1));
        for (int index = 0; index < 3; index++) {
            Event ban = TestEvents.createEvent(
                    random.nextLong(),
                    false,
                    0,
                    TestEvents.createMemberBody(TestRoom.CREATOR, "@u%d:s%<d".formatted(index), "ban"));
            assertThat(graph.findViolation(fork, ban)).isNull();
            fork = graph.addStateEvent(fork, ban, graph.graph.size());
        }
        graph.prepareState(graph.mergeFrontiers(new int[] {frontier, fork}, 2), SLICE_WORK);
        graph.rollback();
    }

    static long computeHash(RoomVersion version, int seed) {
        long cacheBytes = seed % 7 == 1 ? SMALL_CACHE_BYTES : PageCache.DEFAULT_MAX_BYTES;
        return new StagedHistory(version, seed, cacheBytes, createSlicer(new Random(seed))).getHash();
    }

    /** Between slices it resolves other frontiers, cancels the resolution, or leaves the rest to the reader. */
    private static ObjIntConsumer<StateGraph> createSlicer(Random random) {
        return (graph, frontier) -> {
            graph.caches.setCoroutineFactory(TestCoroutine::new);
            while (random.nextInt(8) > 0 && !graph.prepareState(frontier, SLICE_WORK)) {
                int[] others = random.ints(3, 0, graph.graph.size())
                        .map(FrontierTable::getSingleton)
                        .toArray();
                graph.getState(graph.mergeFrontiers(others, others.length));
                if (random.nextInt(8) == 0) {
                    abandonImport(graph, frontier, random);
                }
            }
        };
    }
}

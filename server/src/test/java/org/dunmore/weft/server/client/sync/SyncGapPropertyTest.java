package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a client that syncs at random times learns of gaps and of lost joins, while its user leaves, is kicked and rejoins. */
@Tag("slow")
class SyncGapPropertyTest extends TwoServerRoom {
    private static final int SEED_COUNT = Integer.getInteger("weft.gap.seeds", 60);
    private static final int STEP_COUNT = 60;

    private final TestUser nurse = west.getUser("nurse");

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void timelinesAndFilledGapsHaveEveryMessage(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        creator.setLevel(room, bob, 50);
        nurse.joinRoom(room);
        healServers();
        SyncClient client = new SyncClient(nurse, room);
        client.fillsGaps = true;
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(8)) {
                case 0 -> healServers();
                case 1, 2 -> client.syncOnce();
                case 3 -> bob.sendTexts(room, "east" + step + "-", 1 + random.nextInt(12));
                default -> runStep(random, step, random.nextBoolean() ? bob : creator);
            }
        }
        healServers();
        nurse.joinRoom(room);
        client.catchUp();

        List<String> heldTexts = new ArrayList<>(client.getTexts());
        heldTexts.addAll(TestUser.listTexts(client.gapEvents));
        assertThat(heldTexts).containsAll(nurse.readTexts(room));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void pageOfALinearHistoryIsNeverLimited(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        if (random.nextBoolean()) {
            creator.setState(room, EventTypes.HISTORY_VISIBILITY, "", "{'history_visibility':'joined'}");
        }
        SyncClient client = new SyncClient(nurse, room);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(3) > 0) {
                runStep(random, step, creator);
            } else if (client.section.equals("join")) {
                client.limitedCount = 0;
                client.syncOnce();
                assertThat(client.limitedCount)
                        .as("limited pages in step %d", step)
                        .isZero();
            } else {
                client.syncOnce();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void clientListsALocalRoomAsJoinedOnlyIfItIsAfterRestores(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        room = creator.createRoom();
        List<MemoryStore> backups = new ArrayList<>(List.of(west.copyStore()));
        SyncClient client = new SyncClient(nurse, room);
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(10)) {
                case 0 -> backups.add(west.copyStore());
                case 1 -> {
                    MemoryStore backup =
                            backups.get(random.nextInt(backups.size())).copy();
                    west.restoreBackup(backup);
                }
                case 2, 3 -> {
                    client.catchUp();
                    assertThat(client.section.equals("join"))
                            .as("whether the client lists the room as joined in step %d", step)
                            .isEqualTo(
                                    west.getRoom(room).getCurrentState().getMembership(nurse.id()) == Membership.JOIN);
                }
                default -> runStep(random, step, creator);
            }
        }
    }

    private void runStep(SplittableRandom random, int step, TestUser moderator) {
        try {
            switch (random.nextInt(6)) {
                case 0 -> nurse.setMembership(room, nurse, "leave");
                case 1 -> moderator.setMembership(room, nurse, "leave");
                case 2, 3 -> nurse.joinRoom(room);
                default -> creator.sendTexts(room, "west" + step + "-", 1 + random.nextInt(12));
            }
        } catch (UnauthorizedException e) {
            assertThat(e).hasMessageNotContaining("create");
        }
    }
}

package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;

/** Large honest and hostile histories of a version with registers. The arguments are the number of events and the workloads. */
final class RegisterBenchmark {
    private static final int MODERATOR_COUNT = 16;
    private static final int PACK_LENGTH = 1500;
    private static final int SLICE_MICROSECONDS = 2000;
    private static final int[] LEVELS = {0, 50, 50, 60, 60, 70, 70, 80};

    final TestRoom room;

    /** The work and the time of the measured part. */
    long workCount;

    long maxSliceWorkCount;

    private final RoomVersion version;
    private final SplittableRandom random = new SplittableRandom(1);
    private long elapsedNanos;
    private long maxSliceNanos;

    enum Workload {
        /** Two sides of heavy moderation. Measures one side's import of the other, with a resolution after each pack. */
        GAP,
        /** After that heal, 1,000 changes on 24 servers, each of which lacks the last few events of the others. */
        LIVE,
        /** The first state after a restart that follows that heal. */
        RESTART,
        /** 100 forks from random old events of a long history, each merged with the rest. */
        OLD_PARENTS,
        /** One user leaves on every fork, and 64 forks at a time are merged. */
        WIDE_FORKS,
        /** A ban cancels a chain of invites that admitted moderators. */
        INVITE_CHAIN
    }

    RegisterBenchmark(RoomVersion version, Workload workload, int eventCount) {
        this.version = version;
        room = createRoom();
        Runnable measuredPart = switch (workload) {
            case GAP -> prepareGap(eventCount);
            case LIVE, RESTART -> {
                prepareGap(eventCount).run();
                yield workload == Workload.LIVE ? this::appendLiveChanges : this::restartRoom;
            }
            case OLD_PARENTS -> prepareOldParents(eventCount);
            case WIDE_FORKS -> () -> appendWideForks(eventCount);
            case INVITE_CHAIN -> prepareInviteChain(eventCount);
        };
        long startWorkCount = workload == Workload.RESTART ? 0 : room.graph.getWorkCount();
        maxSliceNanos = 0;
        maxSliceWorkCount = 0;
        long startNanos = readCpuNanos();
        measuredPart.run();
        elapsedNanos = readCpuNanos() - startNanos;
        workCount = room.graph.getWorkCount() - startWorkCount;
    }

    public static void main(String[] arguments) {
        for (String name : List.of(arguments).subList(1, arguments.length)) {
            RegisterBenchmark result = new RegisterBenchmark(
                    RoomVersion.valueOf(System.getProperty("weft.room.version", "WEFT_3")),
                    Workload.valueOf(name),
                    Integer.parseInt(arguments[0]));
            System.out.printf(
                    "%s: %d ms of CPU (%d counted), longest slice %d ms (%d counted)%n",
                    name,
                    result.elapsedNanos / 1_000_000,
                    result.workCount / 1000,
                    result.maxSliceNanos / 1_000_000,
                    result.maxSliceWorkCount / 1000);
        }
    }

    private TestRoom createRoom() {
        TestRoom room = TestRoom.createPublicRoom(
                version,
                Event.CURRENT_FORMAT,
                IntStream.range(0, 2 * MODERATOR_COUNT)
                        .mapToObj(RegisterBenchmark::getUserId)
                        .toArray(String[]::new));
        for (int index = 0; index < MODERATOR_COUNT; index++) {
            room.setPowerLevels("{'users':{'" + getUserId(index) + "':60}}");
        }
        return room;
    }

    private Runnable prepareGap(int eventCount) {
        int base = room.frontier;
        int baseCount = room.bodies.size();
        TestRoom other = createRoom();
        for (int count = 0; count < eventCount / 2; count++) {
            appendRandomChange(room);
            appendRandomChange(other);
        }
        return () -> {
            int remote = base;
            for (int start = baseCount; start < other.bodies.size(); start += PACK_LENGTH) {
                int local = room.frontier;
                room.frontier = remote;
                other.bodies
                        .subList(start, Math.min(start + PACK_LENGTH, other.bodies.size()))
                        .forEach(room::acceptEvent);
                remote = room.frontier;
                resolveMerge(local, remote);
            }
        };
    }

    private void appendLiveChanges() {
        int[] heads = new int[24];
        Arrays.fill(heads, room.frontier);
        int[] deliveredHeads = heads.clone();
        for (int count = 0; count < 1000; count++) {
            int server = random.nextInt(heads.length);
            resolveMerge(room.mergeBranches(deliveredHeads.clone()), heads[server]);
            appendRandomChange(room);
            heads[server] = room.frontier;
            resolveMerge(heads.clone());
            deliveredHeads = random.nextInt(8) == 0 ? heads.clone() : deliveredHeads;
        }
    }

    private void restartRoom() {
        room.commitAndReload();
        resolveMerge(room.frontier);
    }

    private Runnable prepareOldParents(int eventCount) {
        int baseCount = room.bodies.size();
        for (int count = 0; count < eventCount; count++) {
            appendRandomChange(room);
        }
        return () -> random.ints(100, baseCount, eventCount).forEach(parent -> {
            int current = room.frontier;
            resolveMerge(FrontierTable.getSingleton(parent));
            appendRandomChange(room);
            resolveMerge(current, room.frontier);
        });
    }

    private void appendWideForks(int eventCount) {
        int base = room.frontier;
        for (int count = 0; count < eventCount; count += Event.MAX_PARENTS) {
            IntArrayList frontiers = IntArrayList.of(room.frontier);
            while (frontiers.size() <= Event.MAX_PARENTS) {
                room.frontier = base;
                frontiers.add(room.setMembership(getUserId(0), getUserId(0), "leave"));
            }
            resolveMerge(frontiers.toIntArray());
        }
    }

    private Runnable prepareInviteChain(int eventCount) {
        int base = room.setJoinRule("invite");
        for (int index = 2 * MODERATOR_COUNT; room.bodies.size() < eventCount; index++) {
            room.setMembership(getUserId(index - 1), getUserId(index), "invite");
            room.setMembership(getUserId(index), getUserId(index), "join");
            if (index % 100 == 0) {
                room.setPowerLevels("{'users':{'" + getUserId(index) + "':" + random.nextInt(100) + "}}");
            }
            room.graph.commit();
        }
        int end = room.frontier;
        room.frontier = base;
        return () -> resolveMerge(end, room.setMembership(getUserId(0), getUserId(2 * MODERATOR_COUNT - 1), "ban"));
    }

    private void resolveMerge(int... frontiers) {
        room.mergeBranches(frontiers);
        boolean isResolved = false;
        while (!isResolved) {
            long startNanos = readCpuNanos();
            long startWorkCount = room.graph.getWorkCount();
            isResolved = room.graph.prepareState(room.frontier, SLICE_MICROSECONDS);
            maxSliceNanos = Math.max(maxSliceNanos, readCpuNanos() - startNanos);
            maxSliceWorkCount = Math.max(maxSliceWorkCount, room.graph.getWorkCount() - startWorkCount);
        }
        room.graph.commit();
    }

    private void appendRandomChange(TestRoom side) {
        EventBody body;
        do {
            String sender = random.nextInt(16) == 0 ? TestRoom.CREATOR : getUserId(random.nextInt(2 * MODERATOR_COUNT));
            String target = getUserId(random.nextInt(2 * MODERATOR_COUNT));
            RegisterChange change = switch (random.nextInt(10)) {
                case 0, 1 -> setTopic(sender);
                case 2, 3 -> setLevel(sender, target, LEVELS[random.nextInt(LEVELS.length)]);
                case 4 -> banUser(sender, target);
                default -> kickUser(sender, target);
            };
            body = (side.getState().getMembership(sender) == Membership.JOIN ? change : joinRoom(sender))
                    .createBody(Json.MAPPER.createObjectNode());
        } while (side.findViolation(body) != null);
        side.acceptEvent(body);
        side.graph.commit();
    }

    private static String getUserId(int index) {
        return "@user" + index + ":home";
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}

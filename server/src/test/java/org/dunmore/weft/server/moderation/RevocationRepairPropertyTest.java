package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.RepairPolicy;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random moderation on three servers with partial heals, wrong clocks, restarts and restores. In odd seeds one server is
 * hostile: it forks from old states, and writes no repair. The checks use only ancestry and the list of users' own events.
 */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
@Tag("slow")
class RevocationRepairPropertyTest extends ThreeServerRoom {
    private static final int STEP_COUNT = 80;
    private static final long[] LEVELS = {0, 10, 50, 50, 75, 100};

    private final List<TestUser> users =
            List.of(creator, westAdmin, eastAdmin, northAdmin, moderator, member, bystander);
    private final Set<EventId> manualIds = new HashSet<>();
    private final Map<TestServer, List<MemoryStore>> backups = new HashMap<>();
    private Random random;
    private boolean hasHostileServer;
    private boolean arePromotionsConfirmed;
    private Room stored;
    private List<StateEvent> manualEvents;
    private List<StateEvent> repairs;

    /** What a revocation takes from its target. Each has a value, which the revocation lowers. */
    private enum Right {
        NO_BAN,
        MEMBERSHIP,
        NO_SEAL,
        LEVEL
    }

    RevocationRepairPropertyTest(RoomVersion version) {
        super(version);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.repair.seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revocationsHoldAndRepairsRespectLiftsAndRights(int seed) {
        random = new Random(seed);
        hasHostileServer = seed % 2 == 1;
        listStateEvents(west).forEach(event -> manualIds.add(event.getId()));
        servers.forEach(server -> backups.put(server, new ArrayList<>(List.of(server.copyStore()))));
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
        }
        checkHistory();
        checkErasure();
    }

    /** Uniform steps rarely let a repair meet the acts of a user who was reinstated, or is revoked, on the third side. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void revocationsHoldAfterAHealInSteps(int seed) {
        random = new Random(seed);
        // Among equal levels the timestamps decide, so a repair can win or lose against each edit.
        setLevel(creator, eastAdmin, 90);
        setLevel(creator, northAdmin, 90);
        exchangeEvents();
        listStateEvents(west).forEach(event -> manualIds.add(event.getId()));
        manualIds.add(setLevel(northAdmin, moderator, 0));
        east.pullFrom(north, room);
        servers.forEach(server -> server.wallMillis += random.nextLong(3_600_000));
        manualIds.add(setLevel(eastAdmin, moderator, 60));
        manualIds.add(setLevel(westAdmin, bystander, 10));
        manualIds.add(moderator.setMembership(room, member, "ban"));
        int banStep = random.nextInt(8);
        for (int step = 0; step < 5; step++) {
            if (step == banStep) {
                manualIds.add(creator.setMembership(room, chooseElement(List.of(eastAdmin, westAdmin)), "ban"));
            }
            TestServer server = random.nextBoolean() ? north : chooseElement(servers);
            server.wallMillis += random.nextLong(3_600_000);
            server.pullFrom(chooseElement(servers), room);
            server.advanceSeconds(1);
        }
        checkHistory();
        checkErasure();
    }

    /** The result must not depend on whether a repair copies the promotion before the ban arrives. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void banCancelsDependentActsInEveryOrderOfHeals(int seed) {
        random = new Random(seed);
        EventId reportId = creator.sendText(room, "report");
        setLevel(creator, northAdmin, 75);
        exchangeEvents();
        servers.forEach(server -> server.wallMillis += random.nextLong(3_600_000));
        setLevel(eastAdmin, moderator, 0);
        creator.setMembership(room, northAdmin, "ban");
        var _ = random.nextBoolean() ? forgeRepair(northAdmin, bystander, 60) : setLevel(northAdmin, bystander, 60);
        bystander.redactEvent(room, reportId);
        setLevel(bystander, member, 60);
        for (int step = 0; step < 4; step++) {
            TestServer server = random.nextBoolean() ? east : chooseElement(servers);
            server.pullFrom(chooseElement(servers), room);
            server.advanceSeconds(1);
        }
        settleHonestServers();
        checkErasure();

        assertThat(new long[] {getLevel(bystander), getLevel(member), getLevel(moderator)})
                .containsOnly(0);
        assertThat(eastAdmin.readTexts(room)).contains("report");
    }

    /** A lost revocation is evaluated again at each merge and start, however old it is. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void repairsUndoNoChangeThatFollowsTheHeal(int seed) {
        random = new Random(seed);
        hasHostileServer = seed % 2 == 1;
        listStateEvents(west).forEach(event -> manualIds.add(event.getId()));
        for (int step = 0; step < STEP_COUNT / 2; step++) {
            TestServer server = chooseElement(servers);
            if (random.nextInt(4) > 0) {
                editRandomLevel(false);
            } else if (isHonest(server.name)) {
                server.pullFrom(chooseElement(servers), room);
                server.advanceSeconds(1);
            }
        }
        checkHistory();
        int healPosition = stored.getLength();
        for (int step = 0; step < STEP_COUNT / 10; step++) {
            editRandomLevel(true);
            restartHonestServers();
        }
        stored = west.getRoom(room);
        listStateEvents(west).stream()
                .filter(event -> event.getPosition() >= healPosition && !manualIds.contains(event.getId()))
                .forEach(repair -> users.forEach(user -> checkLateRepair(repair, user.id(), healPosition)));
    }

    private void editRandomLevel(boolean isHealed) {
        TestUser sender = chooseElement(users);
        TestUser target = chooseElement(users.subList(1, users.size()));
        long level = LEVELS[random.nextInt(LEVELS.length)];
        try {
            manualIds.add(
                    switch (random.nextInt(8)) {
                        case 0 -> setLevel(target, target, level);
                        case 1, 2 -> removeLevel(sender, target);
                        case 3, 4 ->
                            isHealed ? setDefaultLevel(sender, random.nextInt(20)) : sendRandomEvent(sender, target);
                        default ->
                            isHealed || isHonest(sender.server().name)
                                    ? setLevel(sender, target, level)
                                    : forgeRepair(sender, target, level);
                    });
        } catch (UnauthorizedException e) {
            editRandomLevel(isHealed);
        }
    }

    /** A repair that a change has unblocked may follow it, but must not reverse it. */
    private void checkLateRepair(StateEvent repair, String target, int healPosition) {
        StateEvent change = repair.getReplacedEvent();
        if (!hasKey(repair, Right.LEVEL, target)) {
            return;
        }
        while (change != null && (!manualIds.contains(change.getId()) || compareLevels(change, target) == 0)) {
            change = change.getReplacedEvent();
        }
        if (change != null && change.getPosition() >= healPosition) {
            assertThat(compareLevels(repair, target) * compareLevels(change, target))
                    .as("the direction of %s for %s, relative to %s", repair, target, change)
                    .isNotNegative();
        }
    }

    private int compareLevels(StateEvent event, String target) {
        return Long.compare(
                getValue(event, Right.LEVEL, target), getValue(event.getReplacedEvent(), Right.LEVEL, target));
    }

    private void restartHonestServers() {
        exchangeEvents();
        servers.stream()
                .filter(server -> isHonest(server.name))
                .forEach(server -> server.restartServer(server.copyStore()));
        settleHonestServers();
    }

    private void checkErasure() {
        int length = west.getRoom(room).getLength();
        eraseRepairs();
        restartHonestServers();
        assertThat(west.getRoom(room).getLength())
                .as("the length after an erasure and a restart")
                .isEqualTo(length);
    }

    private void checkHistory() {
        settleHonestServers();
        checkState();
        confirmPromotions();
        settleHonestServers();
        checkState();
    }

    private void checkState() {
        stored = west.getRoom(room);
        Map<Boolean, List<StateEvent>> events = listStateEvents(west).stream()
                .collect(Collectors.partitioningBy(event -> manualIds.contains(event.getId())));
        manualEvents = events.get(true);
        repairs = events.get(false);
        for (TestUser target : users) {
            for (Right right : Right.values()) {
                repairs.forEach(repair -> checkRepair(repair, right, target.id()));
                manualEvents.stream()
                        .filter(event -> isRevocation(event, right, target.id()))
                        .forEach(revocation -> checkRevocation(revocation, right, target.id()));
                manualEvents.stream()
                        .filter(event -> right != Right.MEMBERSHIP && isGrant(event, right, target.id()))
                        .forEach(grant -> checkGrant(grant, right, target.id()));
            }
        }
        assertThat(repairs.stream().collect(Collectors.groupingBy(this::findRevocation, Collectors.counting())))
                .allSatisfy((_, count) -> assertThat(count).isLessThan(RepairPolicy.MAX_REPAIRS));
    }

    private void runStep() {
        TestServer server = chooseElement(servers);
        List<MemoryStore> serverBackups = backups.get(server);
        int choice = random.nextInt(40);
        if (choice < 6) {
            server.pullFrom(chooseElement(servers), room);
        } else if (choice < 12 && isHonest(server.name)) {
            server.advanceSeconds(1);
        } else if (choice == 12) {
            server.wallMillis += random.nextLong(-3_600_000, 3_600_000);
        } else if (choice == 13) {
            server.restartServer(server.copyStore());
        } else if (choice == 14) {
            serverBackups.add(server.copyStore());
        } else if (choice == 15 || (choice < 20 && !isHonest(server.name))) {
            chooseElement(servers).pullFrom(server, room);
            server.restartServer(chooseElement(serverBackups).copy());
        } else {
            try {
                manualIds.add(sendRandomEvent(chooseElement(users), chooseElement(users.subList(1, users.size()))));
            } catch (UnauthorizedException e) {
                runStep();
            }
        }
    }

    private EventId sendRandomEvent(TestUser sender, TestUser target) {
        if (sender.server().getRoom(room).getCurrentState().getMembership(sender.id()) != Membership.JOIN) {
            return sender.joinRoom(room);
        }
        return switch (random.nextInt(13)) {
            case 0 -> sender.setMembership(room, target, "ban");
            case 1, 2, 3 -> sender.setMembership(room, target, "leave");
            case 4, 5 -> sender.setMembership(room, target, "invite");
            case 6, 7, 8 -> setLevel(sender, target, LEVELS[random.nextInt(LEVELS.length)]);
            case 9 ->
                sender.setState(
                        room, EventTypes.SEAL, "user:" + member.id(), "{'sealed':" + random.nextBoolean() + "}");
            case 10 ->
                sender.setState(
                        room,
                        EventTypes.JOIN_RULES,
                        "",
                        "{'join_rule':'" + chooseElement(List.of("public", "public", "invite")) + "'}");
            default -> sender.joinRoom(room);
        };
    }

    /** A repair that would make a promotion permanent waits for a state event of each server that could cancel that. */
    private void confirmPromotions() {
        for (TestUser user : users) {
            if (getMembership(user) == Membership.JOIN) {
                manualIds.add(user.joinRoom(room));
                exchangeEvents();
            }
        }
        arePromotionsConfirmed = true;
    }

    /** Whether a repair of {@code demotion} would copy a promotion to its sender's level that can still be canceled. */
    private boolean awaitsConfirmation(StateEvent demotion, StateEvent current) {
        return !arePromotionsConfirmed
                && users.stream()
                        .map(TestUser::id)
                        .anyMatch(user -> !user.equals(demotion.getSender())
                                && getValue(demotion, Right.LEVEL, user) < getLevel(demotion)
                                && getValue(current, Right.LEVEL, user) >= getLevel(demotion));
    }

    /** All honest servers repair at once, so their repairs conflict. */
    private void settleHonestServers() {
        int length = -1;
        for (int round = 0; length != west.getRoom(room).getLength() || round < 2; round++) {
            assertThat(round).as("rounds of repairs").isLessThan(12);
            exchangeEvents();
            length = west.getRoom(room).getLength();
            for (TestServer server : servers) {
                if (isHonest(server.name)) {
                    server.advanceSeconds(64);
                }
            }
            exchangeEvents();
        }
    }

    /** A repair lowers or raises only what a user did, and its sender has no concurrent revocation that it held and that is not canceled. */
    private void checkRepair(StateEvent repair, Right right, String target) {
        StateEvent revocation = findRevocation(repair);
        assertThat(repair.getSender()).isEqualTo(revocation.getSender());
        if (!hasKey(repair, right, target)) {
            return;
        }
        long value = getValue(repair, right, target);
        long valueBefore = getValue(repair.getReplacedEvent(), right, target);
        if (value > valueBefore) {
            assertThat(manualEvents)
                    .as("the grants that %s repeats", repair)
                    .anyMatch(grant -> isGrant(grant, right, target) && getValue(grant, right, target) == value);
        } else if (value < valueBefore && isRevocation(revocation, right, target)) {
            assertThat(listRevocationsOfSender(revocation))
                    .as("the revocations of the sender of %s", repair)
                    .noneMatch(other ->
                            descendsFrom(repair, other) && !isCanceledBefore(other, repair, revocation.getSender()));
            assertThat(listLifts(revocation, right, target))
                    .as("the lifts that %s undoes", repair)
                    .noneMatch(lift -> descendsFrom(repair, lift)
                            && getValue(lift, right, target) > value
                            && listRevocationsOfSender(lift).isEmpty());
        } else if (value < valueBefore && right == Right.LEVEL) {
            assertThat(manualEvents)
                    .as("the canceled grants that %s withdraws", repair)
                    .anyMatch(grant -> isGrant(grant, right, target)
                            && getValue(grant.getReplacedEvent(), right, target) == value
                            && hasRevokedSource(grant, target, repair));
        } else if (value < valueBefore) {
            assertThat(repair.getMembership()).as("a side effect of %s", repair).isEqualTo(Membership.BAN);
        }
    }

    /** Whether {@code revocation} of {@code target} has left its lineage, and its sender was revoked or lacks the right for it. */
    private boolean isCanceledBefore(StateEvent revocation, StateEvent repair, String target) {
        RoomState state = stored.getState(repair.getFrontierBefore());
        StateEvent current = state.get(revocation.getType(), revocation.getStateKey());
        long level = state.getPowerLevels().getUserLevel(revocation.getSender());
        return (current == null || !current.hasInLineage(revocation))
                && (listRevocationsOfSender(revocation).stream().anyMatch(other -> descendsFrom(repair, other))
                        || state.getMembership(revocation.getSender()) != Membership.JOIN
                        || level < 50
                        || level <= state.getPowerLevels().getUserLevel(target));
    }

    private void checkRevocation(StateEvent revocation, Right right, String target) {
        if (!isHonest(Identifiers.getServerName(revocation.getSender()))
                || getState().getMembership(revocation.getSender()) != Membership.JOIN) {
            return;
        }
        StateEvent current = getState().get(revocation.getType(), revocation.getStateKey());
        long value = getValue(current, right, target);
        if (right == Right.LEVEL && awaitsConfirmation(revocation, current)) {
            return;
        }
        List<StateEvent> lifts = listLifts(revocation, right, target);
        if (listRevocationsOfSender(revocation).isEmpty() && hasLevel(revocation, target)) {
            long maxValue = lifts.stream()
                    .filter(lift -> lift.getSender().equals(target) || !isCanceledLift(lift, current))
                    .mapToLong(lift -> getValue(lift, right, target))
                    .reduce(getValue(revocation, right, target), Math::max);
            assertThat(value).as("%s of %s after %s", right, target, revocation).isLessThanOrEqualTo(maxValue);
        }
        for (StateEvent lift : lifts) {
            if (isOverwrittenByRepair(lift, current, revocation)
                    && right != Right.MEMBERSHIP
                    && hasLevel(revocation, target)
                    && getLevel(revocation) >= getValue(lift, right, target)
                    && hasLevel(lift, target)
                    && getLevel(lift) >= getValue(lift, right, target)
                    && listRevocationsOfSender(lift).isEmpty()
                    && manualEvents.stream()
                            .noneMatch(other -> isRevocation(other, right, target) && !descendsFrom(lift, other))) {
                assertThat(value)
                        .as("%s of %s after the lift %s", right, target, lift)
                        .isGreaterThanOrEqualTo(getValue(lift, right, target));
            }
        }
    }

    /** A grant does not outlast a concurrent revocation of its sender because a repair copied or restored it. */
    private void checkGrant(StateEvent grant, Right right, String target) {
        StateEvent current = getState().get(grant.getType(), grant.getStateKey());
        long value = getValue(grant, right, target);
        if (current == null
                || manualEvents.stream()
                        .anyMatch(other -> !other.equals(grant)
                                && !descendsFrom(grant, other)
                                && isGrant(other, right, target)
                                && getValue(other, right, target) >= value)) {
            return;
        }
        for (StateEvent repair : repairs) {
            if (current.hasInLineage(repair)
                    && descendsFrom(repair, grant)
                    && !descendsFrom(findRevocation(repair), grant)
                    && getValue(repair, right, target) == value
                    && isHonest(Identifiers.getServerName(repair.getSender()))
                    && getState().getMembership(repair.getSender()) == Membership.JOIN
                    && hasLevel(repair, target)
                    && listRevocationsOfSender(grant).stream()
                            .anyMatch(other -> !descendsFrom(repair, other)
                                    && listRevocationsOfSender(other).isEmpty())) {
                assertThat(getValue(current, right, target))
                        .as("%s of %s after %s repeated the canceled %s", right, target, repair, grant)
                        .isNotEqualTo(value);
            }
        }
    }

    /**
     * Whether the sender of {@code grant}, or of an event of its promotion chain, has a concurrent revocation that is in the
     * past of {@code repair} and outside that of {@code grant}.
     */
    private boolean hasRevokedSource(StateEvent grant, String target, StateEvent repair) {
        long level = Math.max(
                getValue(grant, Right.LEVEL, target),
                stored.getStateGraph()
                        .getPowerLevels(grant.getReplacedEvent())
                        .getRequiredLevel(EventTypes.POWER_LEVELS, true));
        List<StateEvent> sources = new ArrayList<>(List.of(grant));
        for (StateEvent event = grant.getReplacedEvent(); event != null; event = event.getReplacedEvent()) {
            String sender = sources.getLast().getSender();
            if (getValue(event, Right.LEVEL, sender) >= level
                    && getValue(event.getReplacedEvent(), Right.LEVEL, sender) < level) {
                sources.add(event);
            }
        }
        return sources.stream()
                .flatMap(source -> listRevocationsOfSender(source).stream())
                .anyMatch(other -> descendsFrom(repair, other) && !descendsFrom(grant, other));
    }

    /** Whether an uncontested revocation of its sender has removed {@code lift} from the lineage, or a repair has kept it. */
    private boolean isCanceledLift(StateEvent lift, StateEvent current) {
        return listRevocationsOfSender(lift).stream()
                .filter(other -> listRevocationsOfSender(other).isEmpty())
                .anyMatch(other -> current == null
                        || !current.hasInLineage(lift)
                        || repairs.stream()
                                .anyMatch(repair -> current.hasInLineage(repair)
                                        && descendsFrom(repair, lift)
                                        && !descendsFrom(repair, other)
                                        && !descendsFrom(findRevocation(repair), lift)));
    }

    private boolean isOverwrittenByRepair(StateEvent lift, StateEvent current, StateEvent revocation) {
        return current != null
                && repairs.stream()
                        .anyMatch(repair -> findRevocation(repair).equals(revocation)
                                && current.hasInLineage(repair)
                                && isConcurrent(repair, lift));
    }

    private boolean hasLevel(StateEvent event, String target) {
        return getLevel(event) >= 50
                && getLevel(event) > getState().getPowerLevels().getUserLevel(target);
    }

    private long getLevel(StateEvent event) {
        return getState().getPowerLevels().getUserLevel(event.getSender());
    }

    private List<StateEvent> listLifts(StateEvent revocation, Right right, String target) {
        return manualEvents.stream()
                .filter(event -> descendsFrom(event, revocation) && isChoice(event, right, target))
                .toList();
    }

    private List<StateEvent> listRevocationsOfSender(StateEvent event) {
        String sender = event.getSender();
        return listStateEvents(west).stream()
                .filter(other -> isConcurrent(event, other))
                .filter(other -> List.of(Right.NO_BAN, Right.MEMBERSHIP, Right.LEVEL).stream()
                        .anyMatch(
                                right -> lowersValue(other, right, sender) && !isSupersededRepair(other, event, right)))
                .toList();
    }

    /** A repair takes nothing from {@code event} that its revocation, in the state before {@code event}, had not taken. */
    private boolean isSupersededRepair(StateEvent other, StateEvent event, Right right) {
        StateEvent before = stored.getState(event.getFrontierBefore()).get(other.getType(), other.getStateKey());
        return repairs.contains(other)
                && before != null
                && before.hasInLineage(findRevocation(other))
                && lowersValue(findRevocation(other), right, event.getSender());
    }

    private boolean isRevocation(StateEvent event, Right right, String target) {
        return lowersValue(event, right, target)
                && !event.getSender().equals(target)
                && (right != Right.MEMBERSHIP || event.getMembership() == Membership.LEAVE);
    }

    private boolean lowersValue(StateEvent event, Right right, String target) {
        boolean isRepeatable = right == Right.NO_BAN || right == Right.NO_SEAL;
        return hasKey(event, right, target)
                && getValue(event, right, target)
                        < (isRepeatable ? 1 : getValue(event.getReplacedEvent(), right, target));
    }

    private boolean isGrant(StateEvent event, Right right, String target) {
        return isChoice(event, right, target) && !lowersValue(event, right, target);
    }

    private boolean isChoice(StateEvent event, Right right, String target) {
        return hasKey(event, right, target)
                && (right == Right.NO_SEAL
                        || (right == Right.MEMBERSHIP && event.getMembership() == Membership.INVITE)
                        || getValue(event, right, target) != getValue(event.getReplacedEvent(), right, target))
                && (right != Right.LEVEL || !event.getSender().equals(target));
    }

    private static boolean hasKey(StateEvent event, Right right, String target) {
        return switch (right) {
            case NO_BAN, MEMBERSHIP -> event.getStateKey().equals(target);
            case NO_SEAL -> event.getStateKey().equals("user:" + target);
            case LEVEL -> event.getType().equals(EventTypes.POWER_LEVELS);
        };
    }

    private long getValue(StateEvent event, Right right, String target) {
        Membership membership = event == null ? Membership.NONE : event.getMembership();
        return switch (right) {
            case NO_BAN -> membership == Membership.BAN ? 0 : 1;
            case MEMBERSHIP -> membership == Membership.JOIN || membership == Membership.INVITE ? 1 : 0;
            case NO_SEAL ->
                event != null && readContent(stored, event).path("sealed").booleanValue(false) ? 0 : 1;
            case LEVEL -> stored.getStateGraph().getPowerLevels(event).getUserLevel(target);
        };
    }

    private StateEvent findRevocation(StateEvent repair) {
        String id = readContent(stored, repair)
                .path(REPAIR_MARKER)
                .path("revocation")
                .stringValue("");
        return manualEvents.stream()
                .filter(event -> event.getId().toString().equals(id))
                .findFirst()
                .orElseThrow();
    }

    private boolean descendsFrom(StateEvent event, StateEvent ancestor) {
        return stored.getStateGraph().includesEvent(event.getFrontierBefore(), ancestor);
    }

    private boolean isConcurrent(StateEvent first, StateEvent second) {
        return !first.equals(second) && !descendsFrom(first, second) && !descendsFrom(second, first);
    }

    private boolean isHonest(String serverName) {
        return !hasHostileServer || !serverName.equals(east.name);
    }

    private <T> T chooseElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}

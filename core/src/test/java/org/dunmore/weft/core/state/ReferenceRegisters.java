package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.USERS;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RegisterChange.Kind;
import org.dunmore.weft.core.state.RegisterHistory.Node;

/** The resolution of one frontier as docs/spec/registers.md words it: from scratch, and without indexes. */
final class ReferenceRegisters {
    private static final long INFINITE = Long.MAX_VALUE;
    private static final Map<String, Long> RULE_VALUES =
            Map.of("public", 3L, "knock", 2L, "invite", 1L, "restricted", 1L, "private", 0L);
    private static final Map<Kind, Map<String, Integer>> MEMBER_WRITES = Map.of(
            Kind.BAN, Map.of("presence", 0, "invitation", 0, "ban", 0),
            Kind.KICK, Map.of("presence", 0, "invitation", 0),
            Kind.UNBAN, Map.of("invitation", 3, "ban", 1),
            Kind.LEAVE, Map.of("presence", 0, "invitation", 3),
            Kind.INVITE, Map.of("invitation", 1),
            Kind.KNOCK, Map.of("invitation", 2),
            Kind.JOIN, Map.of("presence", 1, "ban", 2),
            Kind.PROFILE, Map.of("profile", 0));
    private static final Comparator<Operation> ORDER = Comparator.<Operation>comparingInt(operation -> operation.depth)
            .thenComparing(operation -> operation.node.event().id());

    private final boolean hasCorrections;
    private final List<Operation> operations;
    private final Map<Operation, Status> statuses = new HashMap<>();
    private final Map<String, Operation> winners = new HashMap<>();

    /** The operation whose final check is running, or null. */
    private Operation finalReader;

    private enum Status {
        VALID,
        CANCELED,
        OVERRIDDEN
    }

    private enum Purpose {
        SENDER,
        QUEUE,
        TARGET,
        INHERITED,
        REQUIRED,
        OLD_VALUE
    }

    /** An entry that is read by its default. {@code write} is null if the entry has no base. */
    private record Absence(String entry, Operation write) {}

    /** {@code claimant} is null unless the item is its claim on the join {@code operation}. */
    private record Item(Operation operation, long level, boolean isConfirmation, Operation claimant) {
        Item(Operation operation, long level, boolean isConfirmation) {
            this(operation, level, isConfirmation, null);
        }

        int getPhase(boolean hasCorrections) {
            if (claimant != null) {
                return claimant.isLate ? 4 : 1;
            }
            if (isConfirmation || operation.isLate) {
                return isConfirmation ? 1 : 4;
            }
            if (operation.kind == Kind.LEVEL && operation.target.equals(operation.sender)) {
                return 2;
            }
            if (operation.kind == Kind.LEVEL && (hasCorrections || !operation.isNull()) && operation.value == level) {
                return 0;
            }
            return operation.kind == Kind.JOIN ? 1 : 3;
        }
    }

    static final class Operation {
        final Node node;
        final RegisterChange change;
        final Kind kind;
        final String sender;
        final String target;
        final Map<String, Operation> cited;
        final Map<String, Long> writes = new HashMap<>();
        final int depth;
        final long value;
        final long initialLevel;
        final Operation senderJoin;
        final boolean isLate;

        Operation(Node node, RegisterChange change, ReferenceRegisters before, Set<String> creators) {
            this.node = node;
            this.change = change;
            kind = change.kind();
            sender = change.sender();
            target = change.target();
            cited = before.winners;
            depth = 1
                    + before.operations.stream()
                            .mapToInt(other -> other.depth)
                            .max()
                            .orElse(0);
            Operation defaultWrite = cited.get(USERS_DEFAULT);
            value = switch (change.value()) {
                case Integer level -> level;
                case Boolean isSealed -> isSealed ? 0 : 1;
                case String rule -> RULE_VALUES.get(rule);
                case null, default -> {
                    if (kind == Kind.THRESHOLD) {
                        yield target.contains("/") ? -INFINITE : getDefault(target);
                    }
                    long oldDefault = defaultWrite == null ? 0 : defaultWrite.value;
                    long defaultLevel = before.hasCorrections ? node.findDefaultLevel(oldDefault) : oldDefault;
                    yield kind == Kind.LEVEL && target.startsWith("@") ? defaultLevel : 0;
                }
            };
            MEMBER_WRITES
                    .getOrDefault(kind, Map.of())
                    .forEach((name, written) -> writes.put(name + target, (long) written));
            if (writes.isEmpty()) {
                writes.put(target, kind == Kind.THRESHOLD ? -value : value);
            }
            Operation ownWrite = cited.get(sender);
            Operation levelWrite = ownWrite == null || ownWrite.isNull() ? defaultWrite : ownWrite;
            initialLevel = creators.contains(sender) ? INFINITE : levelWrite == null ? 0 : levelWrite.value;
            Operation presence = cited.get("presence" + sender);
            senderJoin = Set.of(Kind.CREATE, Kind.JOIN, Kind.KNOCK, Kind.LEAVE).contains(kind) ? null : presence;
            isLate = (kind == Kind.JOIN
                            && hasKind(presence, Kind.KICK, Kind.BAN)
                            && !hasKind(cited.get("invitation" + sender), Kind.INVITE))
                    || (senderJoin != null && senderJoin.isLate && senderJoin.initialLevel >= initialLevel)
                    || (initialLevel != INFINITE && levelWrite != null && levelWrite.isLate);
        }

        boolean isNull() {
            return change.value() == null;
        }

        boolean isAncestorOf(Operation other) {
            return other.node.past().get(node.index());
        }

        boolean isAtOrBefore(Operation other) {
            return other != null && (node.index() == other.node.index() || isAncestorOf(other));
        }

        Operation findInLineage(String register, Predicate<Operation> condition) {
            return Stream.iterate(cited.get(register), Objects::nonNull, write -> write.cited.get(register))
                    .filter(condition)
                    .findFirst()
                    .orElse(null);
        }
    }

    private ReferenceRegisters(RoomVersion version, List<Operation> operations) {
        hasCorrections = version == RoomVersion.WEFT_3;
        this.operations = operations;
        PriorityQueue<Item> queue = new PriorityQueue<>(Comparator.comparingLong(Item::level)
                .reversed()
                .thenComparingInt(item -> item.getPhase(hasCorrections))
                .thenComparing(Item::operation, ORDER));
        for (Operation operation : operations) {
            queue.add(new Item(operation, operation.initialLevel, false));
            if (operation.senderJoin != null
                    && operation.initialLevel != INFINITE
                    && Stream.of(operation.sender, USERS_DEFAULT)
                            .anyMatch(entry -> !Objects.equals(
                                    operation.cited.get(entry), operation.senderJoin.cited.get(entry)))) {
                queue.add(new Item(operation.senderJoin, operation.initialLevel, false, operation));
            }
            if (operation.kind == Kind.LEAVE) {
                statuses.put(operation, Status.VALID);
            }
        }
        while (!queue.isEmpty()) {
            Item item = queue.remove();
            if (!statuses.containsKey(item.operation)) {
                examineItem(item, queue);
            }
        }
        for (Operation operation : operations) {
            if (statuses.get(operation) != Status.CANCELED
                    && operation.senderJoin != null
                    && !isValid(operation.senderJoin)) {
                throw new AssertionError(
                        "event " + operation.node.index() + " holds although its sender's join is canceled");
            }
        }
        List<Operation> valid =
                operations.stream().filter(this::isValid).sorted(ORDER).toList();
        for (Operation write : valid) {
            write.writes.forEach((register, value) -> {
                if (valid.stream()
                        .noneMatch(later -> later.writes.containsKey(register) && write.isAncestorOf(later))) {
                    winners.merge(register, write, (old, _) -> old.writes.get(register) < value ? old : write);
                }
            });
        }
    }

    /** Returns the resolution before each of {@code nodes}, and then that of all. */
    static List<ReferenceRegisters> resolveHistory(RoomVersion version, List<Node> nodes, Set<String> creators) {
        List<Operation> all = new ArrayList<>();
        List<ReferenceRegisters> resolutions = new ArrayList<>();
        for (Node node : nodes) {
            ReferenceRegisters before = new ReferenceRegisters(
                    version,
                    all.stream()
                            .filter(other -> node.past().get(other.node.index()))
                            .toList());
            resolutions.add(before);
            RegisterChange first = node.changes().getFirst();
            if (first.isEntry()) {
                all.add(new Operation(
                        node,
                        new RegisterChange(first.sender(), Kind.SETTING, EventTypes.POWER_LEVELS, null),
                        before,
                        creators));
            }
            node.changes().forEach(change -> all.add(new Operation(node, change, before, creators)));
        }
        resolutions.add(new ReferenceRegisters(version, all));
        return resolutions;
    }

    /** Returns the indexes of the events with an operation that is not valid, ascending. */
    List<Integer> listCanceledEvents() {
        return listIndexes(operations.stream().filter(operation -> !isValid(operation)));
    }

    List<Integer> listStateEvents() {
        return listIndexes(winners.values().stream()
                .filter(winner -> !winner.change.isEntry())
                .map(winner -> MEMBER_WRITES.containsKey(winner.kind) ? selectMemberEvent(winner.target) : winner)
                .filter(Objects::nonNull));
    }

    Map<String, Integer> getEntryWinners() {
        return winners.values().stream()
                .filter(winner -> winner.change.isEntry())
                .collect(Collectors.toMap(winner -> winner.target, winner -> winner.node.index()));
    }

    private static List<Integer> listIndexes(Stream<Operation> selected) {
        return selected.map(operation -> operation.node.index())
                .distinct()
                .sorted()
                .toList();
    }

    private Operation selectMemberEvent(String user) {
        Operation ban = winners.get("ban" + user);
        Operation presence = winners.get("presence" + user);
        Operation invitation = winners.get("invitation" + user);
        if (hasKind(ban, Kind.BAN)) {
            return ban;
        }
        if (hasKind(presence, Kind.JOIN)) {
            return Collections.max(List.of(presence, winners.getOrDefault("profile" + user, presence)), ORDER);
        }
        return hasKind(invitation, Kind.INVITE, Kind.KNOCK)
                ? invitation
                : Stream.of(presence, invitation, ban)
                        .filter(winner -> hasKind(winner, Kind.LEAVE, Kind.KICK, Kind.UNBAN))
                        .max(ORDER)
                        .orElse(null);
    }

    private void examineItem(Item item, PriorityQueue<Item> queue) {
        Operation operation = Objects.requireNonNullElse(item.claimant, item.operation);
        long level = item.isConfirmation
                ? item.level
                : Math.min(item.level, readValue(operation, operation.sender, Purpose.QUEUE));
        Status status = checkOperation(operation, level);
        if (status != Status.CANCELED && level < item.level) {
            queue.add(new Item(item.operation, level, false, item.claimant));
            return;
        }
        if (item.claimant != null) {
            if (status != Status.CANCELED) {
                statuses.put(item.operation, Status.VALID);
            }
            return;
        }
        finalReader = operation;
        status = status == Status.CANCELED ? status : checkOperation(operation, level);
        if (status == Status.VALID
                && !hasCorrections
                && (operation.change.isRemoval() || operation.kind == Kind.LEVEL)
                && !operation.target.equals(operation.sender)
                && !permitsTarget(operation, item.level, readFinalTargetLevel(operation))) {
            status = Status.CANCELED;
        }
        finalReader = null;
        statuses.put(operation, status);
        Operation join = operation.cited.get("presence" + operation.target);
        if (status == Status.VALID
                && operation.kind == Kind.LEVEL
                && !operation.isNull()
                && hasKind(join, Kind.JOIN)
                && (operation.value < item.level || item.getPhase(hasCorrections) == 0)) {
            queue.add(new Item(join, operation.value, true));
        }
    }

    private Status checkOperation(Operation reader, long maxLevel) {
        return checkOperation(reader, maxLevel, this::isStanding);
    }

    private Status checkOperation(Operation reader, long maxLevel, Predicate<Operation> acceptsJoin) {
        if (reader.senderJoin != null
                && (!acceptsJoin.test(reader.senderJoin)
                        || streamRivals(reader, "presence" + reader.sender, reader.senderJoin)
                                .anyMatch(rival -> rival.change.isRemoval()))) {
            return Status.CANCELED;
        }
        long level = Math.min(maxLevel, readValue(reader, reader.sender, Purpose.SENDER));
        Predicate<String> reaches = entry -> level >= readValue(reader, entry, Purpose.REQUIRED);
        Predicate<String> exceeds = entry -> level > readValue(reader, entry, Purpose.TARGET);
        boolean mayEdit =
                reader.change.isEntry() && reaches.test("events/" + EventTypes.POWER_LEVELS) && level >= reader.value;
        boolean passes = switch (reader.kind) {
            case CREATE, PROFILE, LEAVE -> true;
            case JOIN -> reader.cited.size() == 1 || permitsJoin(reader);
            case KNOCK -> isUnbanned(reader) && hasJoinRule(reader, 2);
            case INVITE -> reaches.test("invite") && isUnbanned(reader);
            case KICK -> reaches.test("kick") && exceeds.test(reader.target);
            case BAN -> reaches.test("ban") && exceeds.test(reader.target);
            case UNBAN -> reaches.test("ban") && reaches.test("kick") && exceeds.test(reader.target);
            case SEAL ->
                reaches.test("ban") && streamSealedEntries(reader.target).allMatch(exceeds);
            case SETTING, JOIN_RULE -> reaches.test("events/" + reader.target);
            case THRESHOLD -> mayEdit && level >= readValue(reader, reader.target, Purpose.OLD_VALUE);
            case LEVEL ->
                mayEdit
                        && !(reader.isNull()
                                && reader.target.startsWith("@")
                                && level < readValue(reader, USERS_DEFAULT, Purpose.TARGET));
        };
        if (!passes || reader.kind != Kind.LEVEL || reader.target.equals(reader.sender)) {
            return passes ? Status.VALID : Status.CANCELED;
        }
        if (permitsTarget(reader, level, readValue(reader, reader.target, Purpose.TARGET))) {
            return Status.VALID;
        }
        Operation base = findBase(reader, reader.target, Purpose.TARGET);
        boolean isContested =
                isValid(base) && !streamRivals(reader, reader.target, base).allMatch(base::isAncestorOf);
        return exceeds.test(USERS_DEFAULT) && !isContested ? Status.OVERRIDDEN : Status.CANCELED;
    }

    private long readFinalTargetLevel(Operation reader) {
        Operation entry = reader.findInLineage(reader.target, this::isStanding);
        return Math.max(
                readValue(reader, reader.target, Purpose.INHERITED),
                entry == null || entry.isNull() ? readValue(reader, USERS_DEFAULT, Purpose.TARGET) : -INFINITE);
    }

    private static boolean permitsTarget(Operation operation, long level, long targetLevel) {
        return targetLevel < level
                || (targetLevel == level
                        && operation.kind == Kind.LEVEL
                        && operation.value == level
                        && !operation.isNull());
    }

    private static Stream<String> streamSealedEntries(String stateKey) {
        String name = stateKey.substring(stateKey.indexOf(':') + 1);
        return name.startsWith("@")
                ? Stream.of(name)
                : Stream.concat(Stream.of(USERS_DEFAULT), USERS.stream().filter(user -> user.endsWith(":" + name)));
    }

    private boolean permitsJoin(Operation join) {
        return isUnbanned(join)
                && (hasJoinRule(join, 3)
                        || (hasJoinRule(join, 1)
                                && admitsReader(
                                        join,
                                        "invitation" + join.sender,
                                        write -> hasKind(write, Kind.INVITE),
                                        rival -> rival.change.isRemoval()))
                        || isStillJoined(join))
                && streamRivals(join, "presence" + join.sender, join).noneMatch(rival -> rival.change.isRemoval());
    }

    private boolean isStillJoined(Operation join) {
        String presence = "presence" + join.sender;
        List<Operation> earlierJoins = operations.stream()
                .filter(other ->
                        other.kind == Kind.JOIN && other.sender.equals(join.sender) && other.isAncestorOf(join))
                .toList();
        return hasKind(join.cited.get(presence), Kind.KICK, Kind.BAN)
                && !isValid(join.cited.get(presence))
                && earlierJoins.stream()
                        .anyMatch(latest -> earlierJoins.stream().noneMatch(latest::isAncestorOf)
                                && streamRivals(join, presence, latest).noneMatch(rival -> rival.isAncestorOf(join))
                                && isStanding(latest));
    }

    private boolean isUnbanned(Operation reader) {
        return admitsReader(
                reader, "ban" + reader.target, write -> !hasKind(write, Kind.BAN), rival -> rival.kind == Kind.BAN);
    }

    private boolean hasJoinRule(Operation reader, int minValue) {
        return admitsReader(
                reader,
                EventTypes.JOIN_RULES,
                write -> (write == null ? 1 : write.value) >= minValue,
                rival -> rival.value < minValue);
    }

    /** {@code isPermissive} gets null if there is no base. */
    private boolean admitsReader(
            Operation reader, String register, Predicate<Operation> isPermissive, Predicate<Operation> excludes) {
        Operation base = reader.findInLineage(
                register, write -> isValid(write) || (isPermissive.test(write) && isStanding(write)));
        if (isPermissive.test(base) && streamRivals(reader, register, base).noneMatch(excludes)) {
            return true;
        }
        Kind grantKind = register.startsWith("ban")
                ? Kind.UNBAN
                : register.startsWith("invitation") ? Kind.INVITE : Kind.JOIN_RULE;
        List<Operation> grants = streamWrites(register)
                .filter(write -> hasCorrections && write.kind == grantKind && write.isAncestorOf(reader))
                .toList();
        return grants.stream()
                .anyMatch(grant -> isPermissive.test(grant)
                        && grants.stream().noneMatch(grant::isAncestorOf)
                        && streamRivals(reader, register, null)
                                .noneMatch(rival -> excludes.test(rival)
                                        ? !rival.isAncestorOf(grant)
                                        : rival.kind == Kind.LEAVE
                                                && grant.isAncestorOf(rival)
                                                && rival.isAncestorOf(reader))
                        && isStanding(grant));
    }

    private long readValue(Operation reader, String entry, Purpose purpose) {
        LongStream reading = streamReading(reader, entry, purpose, null);
        if (isSender(purpose)) {
            return reader.initialLevel == INFINITE ? INFINITE : reading.min().orElse(INFINITE);
        }
        return reading.max().orElse(-INFINITE);
    }

    private LongStream streamReading(Operation reader, String entry, Purpose purpose, Absence absence) {
        boolean isTarget = isTarget(purpose);
        boolean omitsOwnWrites = isTarget || (reader.kind == Kind.LEVEL && reader.target.equals(reader.sender));
        Operation base = findBase(reader, entry, purpose);
        boolean readsAllAncestors = hasCorrections
                && !isTarget
                && absence != null
                && absence.write != null
                && absence.write.node.isConcurrentWith(reader.node);
        Stream<Operation> overridden = operations.stream()
                .filter(write -> isTarget
                        && statuses.get(write) == Status.OVERRIDDEN
                        && write.target.equals(entry)
                        && write.node.isConcurrentWith(reader.node));
        LongStream reading = Stream.concat(
                        Stream.of(base)
                                .filter(_ -> base == null || purpose == Purpose.QUEUE || statuses.containsKey(base)),
                        Stream.concat(streamRivals(reader, entry, readsAllAncestors ? null : base), overridden)
                                .filter(rival -> !omitsOwnWrites
                                        || !rival.sender.equals(entry)
                                        || (hasCorrections && rival.isAncestorOf(reader)))
                                .filter(rival -> !isTarget || !losesToBase(rival, base)))
                .flatMapToLong(write -> streamValues(reader, entry, write, purpose, absence));
        boolean inherits = purpose == Purpose.INHERITED
                && base != null
                && !statuses.containsKey(base)
                && !base.sender.equals(entry);
        return inherits ? LongStream.concat(reading, streamReading(base, entry, purpose, absence)) : reading;
    }

    /** Returns what {@code write}, which is null for a missing base, adds to a reading of {@code entry}. */
    private LongStream streamValues(Operation reader, String entry, Operation write, Purpose purpose, Absence absence) {
        if (hasCorrections && isOmitted(reader, entry, write, purpose, absence)) {
            return LongStream.empty();
        } else if (write != null && !write.isNull()) {
            return LongStream.of(write.value);
        } else if (entry.startsWith("@")) {
            return streamReading(reader, USERS_DEFAULT, purpose, new Absence(entry, write));
        } else if (entry.contains("/")) {
            return purpose == Purpose.REQUIRED
                    ? streamReading(reader, "state_default", purpose, new Absence(entry, write))
                    : LongStream.empty();
        }
        return LongStream.of(getDefault(entry));
    }

    private boolean isOmitted(Operation reader, String entry, Operation write, Purpose purpose, Absence absence) {
        Predicate<Operation> counts =
                other -> isValid(other) || (!statuses.containsKey(other) && !reader.equals(finalReader));
        boolean isReplaced = streamSuccessors(entry, write)
                .anyMatch(other ->
                        other.isAncestorOf(reader) && (isSender(purpose) ? counts.test(other) : isStanding(other)));
        Predicate<Operation> keepsEntry = other -> counts.test(other)
                || statuses.get(other) == Status.OVERRIDDEN
                || (!isSender(purpose) && isStanding(other));
        return isReplaced
                || (absence != null
                        && (streamSuccessors(absence.entry, absence.write)
                                        .anyMatch(other -> other.isAtOrBefore(write) && keepsEntry.test(other))
                                || streamSuccessors(entry, write)
                                        .anyMatch(other -> other.isAtOrBefore(absence.write) && counts.test(other))));
    }

    private boolean losesToBase(Operation rival, Operation base) {
        return hasCorrections
                && base != null
                && base.node.isConcurrentWith(rival.node)
                && (!statuses.containsKey(base)
                        || (base.value < rival.value
                                && (!base.sender.equals(base.target) || base.initialLevel >= rival.value)));
    }

    private static boolean isTarget(Purpose purpose) {
        return purpose == Purpose.TARGET || purpose == Purpose.INHERITED;
    }

    private static boolean isSender(Purpose purpose) {
        return purpose == Purpose.SENDER || purpose == Purpose.QUEUE;
    }

    private Operation findBase(Operation reader, String entry, Purpose purpose) {
        return reader.findInLineage(
                entry,
                write -> statuses.get(write) != Status.CANCELED
                        && (isSender(purpose)
                                || (hasCorrections ? isStanding(write) : statuses.get(write) != Status.OVERRIDDEN)));
    }

    private Stream<Operation> streamSuccessors(String register, Operation write) {
        return streamWrites(register).filter(other -> write == null || write.isAncestorOf(other));
    }

    private Stream<Operation> streamWrites(String register) {
        return operations.stream().filter(write -> write.writes.containsKey(register));
    }

    private Stream<Operation> streamRivals(Operation reader, String register, Operation base) {
        return streamWrites(register)
                .filter(this::isValid)
                .filter(write -> write.node.isConcurrentWith(reader.node)
                        || (write.isAncestorOf(reader) && (base == null || base.isAncestorOf(write))));
    }

    private boolean isStanding(Operation operation) {
        if (statuses.containsKey(operation)) {
            return isValid(operation);
        }
        Operation outerReader = finalReader;
        finalReader = null;
        Status status = hasCorrections && operation.change.isEntry()
                ? checkOperation(operation, operation.initialLevel, join -> statuses.get(join) != Status.CANCELED)
                : checkOperation(operation, operation.initialLevel);
        finalReader = outerReader;
        return status == Status.VALID;
    }

    private boolean isValid(Operation operation) {
        return statuses.get(operation) == Status.VALID;
    }

    private static boolean hasKind(Operation operation, Kind... kinds) {
        return operation != null && List.of(kinds).contains(operation.kind);
    }

    static long getDefault(String property) {
        return Set.of("ban", "kick", "redact", "state_default").contains(property) ? 50 : 0;
    }
}

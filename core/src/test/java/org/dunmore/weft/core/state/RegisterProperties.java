package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS;
import static org.dunmore.weft.core.state.RegisterChange.banUser;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.state.RegisterChange.Kind;
import org.dunmore.weft.core.state.RegisterHistory.Node;

/** Finds the properties that a random history violates, in any room version that reports its canceled events. */
final class RegisterProperties {
    private static final int ATTACK_FORK_COUNT = 12;

    /** For each violated property, the history and the event that shows it. */
    final Map<Property, String> violations = new EnumMap<>(Property.class);

    private final RegisterHistory history;

    enum Property {
        /** No change is absent although the final state permits it, nothing replaced it, and no concurrent event targets its sender. */
        LOST_DEMOTION,
        LOST_PROMOTION,
        LOST_REMOVAL,
        LOST_SEAL,
        /** No valid change is concurrent with another user's valid removal, demotion or threshold that forbids it. */
        REVOCATION,
        /** The valid ancestors of a valid change permit it. */
        SUPPORT,
        JOIN_SUPPORT,
        /** The valid ancestors of a canceled change, with at most two valid concurrent changes, forbid it. */
        JUSTIFICATION,
        /** A fork that the current state forbids changes no value. */
        BACKDATING,
        JOIN_BACKDATING,
        /** After a ban by the creator, or by the lowest user who may, the forks of its target change nothing. */
        CREATOR_BAN,
        ANY_BAN,
        /** Like ANY_BAN, for a target who has not changed their own level. */
        BAN_WITHOUT_SELF_DEMOTION,
        /** Forks neither demote nor remove another user who has at least their sender's level. */
        LEVEL_PROTECTION,
        MEMBER_PROTECTION
    }

    RegisterProperties(RoomVersion version, long seed, boolean hasForks) {
        history = new RegisterHistory(version, seed);
        history.appendRandomSplit(80, hasForks);
        RegisterValues healed = RegisterValues.readState(history);
        List<Node> valid =
                history.nodes.stream().filter(node -> !history.isCanceled(node)).toList();
        for (Node node : history.nodes) {
            if (node.changes().size() == 1) {
                checkStatus(node, valid);
                checkLoss(node, healed);
            }
        }
        if (hasForks) {
            checkAttacks(healed);
        }
    }

    /** Prints the number of violating histories among the seeds below the first argument, or examples of the named property. */
    public static void main(String[] arguments) {
        for (boolean hasForks : new boolean[] {false, true}) {
            for (RoomVersion version : List.of(RoomVersion.WEFT_1, RoomVersion.WEFT_2, RoomVersion.WEFT_3)) {
                Map<Property, List<String>> examples =
                        collectViolations(version, Integer.parseInt(arguments[0]), hasForks);
                System.out.printf(
                        "%s, hasForks=%s: %s%n",
                        version,
                        hasForks,
                        examples.entrySet().stream()
                                .map(entry ->
                                        entry.getKey() + " " + entry.getValue().size())
                                .toList());
                if (version == RoomVersion.WEFT_3) {
                    Stream.of(arguments)
                            .skip(1)
                            .flatMap(name -> examples.getOrDefault(Property.valueOf(name), List.of()).stream())
                            .forEach(System.out::println);
                }
            }
        }
    }

    static Map<Property, List<String>> collectViolations(RoomVersion version, int seedCount, boolean hasForks) {
        Map<Property, List<String>> examples = new EnumMap<>(Property.class);
        List<Map<Property, String>> violationsBySeed = IntStream.range(0, seedCount)
                .parallel()
                .mapToObj(seed -> new RegisterProperties(version, seed, hasForks).violations)
                .toList();
        for (int seed = 0; seed < seedCount; seed++) {
            String prefix = " at seed " + seed + ", hasForks=" + hasForks + ": ";
            violationsBySeed
                    .get(seed)
                    .forEach((property, example) -> examples.computeIfAbsent(property, _ -> new ArrayList<>())
                            .add(property + prefix + example));
        }
        return examples;
    }

    private void checkStatus(Node node, List<Node> valid) {
        RegisterChange change = node.changes().getFirst();
        RegisterValues ancestors = mergeWrites(
                valid.stream().filter(other -> node.past().get(other.index())).toList());
        List<RegisterChange> concurrent = valid.stream()
                .filter(node::isConcurrentWith)
                .map(other -> other.changes().getFirst())
                .toList();
        boolean isRemoved = concurrent.stream()
                .anyMatch(other -> other.isRemoval() && other.target().equals(change.sender()));
        if (history.isCanceled(node)) {
            boolean isPermitted = !isRemoved
                    && ancestors.permitsChange(change)
                    && concurrent.stream()
                            .map(ancestors::applyChange)
                            .allMatch(first -> concurrent.stream()
                                    .allMatch(
                                            second -> first.applyChange(second).permitsChange(change)));
            recordViolation(isPermitted, Property.JUSTIFICATION, node);
        } else if (change.kind() != Kind.LEAVE) {
            boolean isSupported = ancestors.permitsChange(change);
            recordViolation(!isSupported, change.kind() == Kind.JOIN ? Property.JOIN_SUPPORT : Property.SUPPORT, node);
            boolean isDemoted = valid.stream()
                    .filter(other ->
                            node.isConcurrentWith(other) && !isExemptFromDefault(change.sender(), other, valid))
                    .map(other -> other.changes().getFirst())
                    .anyMatch(other -> other.isEntry()
                            && !other.sender().equals(change.sender())
                            && !ancestors.applyChange(other).permitsSender(change));
            // In WEFT_3 a promotion that loses can confirm a join without canceling the removal, which wins the
            // membership.
            boolean isReplacedJoin = history.version == RoomVersion.WEFT_3
                    && change.kind() == Kind.JOIN
                    && !history.getState().eventIndexes.contains(node.index())
                    && (history.getState().getMembership(change.sender()) != Membership.JOIN
                            || valid.stream().anyMatch(other -> isRejoin(other, node)));
            recordViolation((isRemoved && !isReplacedJoin) || (isSupported && isDemoted), Property.REVOCATION, node);
        }
    }

    private static boolean isRejoin(Node node, Node join) {
        RegisterChange change = node.changes().getFirst();
        return node.index() != join.index()
                && change.kind() == Kind.JOIN
                && change.sender().equals(join.changes().getFirst().sender())
                && node.past().get(join.index());
    }

    /** Returns whether {@code node} changes the default after {@code user} got an entry. In WEFT_2 that still revokes. */
    private boolean isExemptFromDefault(String user, Node node, List<Node> valid) {
        return history.version == RoomVersion.WEFT_3
                && node.changes().getFirst().target().equals(RegisterChange.USERS_DEFAULT)
                && valid.stream()
                        .filter(other -> node.past().get(other.index()))
                        .flatMap(other -> other.changes().stream())
                        .anyMatch(change -> change.isEntry() && change.target().equals(user));
    }

    private void checkLoss(Node node, RegisterValues healed) {
        RegisterChange change = node.changes().getFirst();
        String name = switch (change.kind()) {
            case LEVEL, THRESHOLD -> change.target();
            case BAN -> "unbanned" + change.target();
            case KICK -> "joined" + change.target();
            case SEAL -> "unsealed" + change.target();
            default -> null;
        };
        if (name == null || !healed.permitsChange(change)) {
            return;
        }
        long value = RegisterValues.listWrites(change).get(name);
        for (Node other : history.nodes) {
            RegisterChange otherChange = other.changes().getFirst();
            Long otherValue = RegisterValues.listWrites(otherChange).get(name);
            boolean conflicts =
                    otherChange.target().equals(change.sender()) || (otherValue != null && otherValue < value);
            if ((otherValue != null && other.past().get(node.index())) || (conflicts && other.isConcurrentWith(node))) {
                return;
            }
        }
        Property restriction = change.isEntry()
                ? Property.LOST_DEMOTION
                : change.isRemoval() ? Property.LOST_REMOVAL : Property.LOST_SEAL;
        recordViolation(healed.getValue(name) > value, restriction, node);
        recordViolation(change.isEntry() && healed.getValue(name) < value, Property.LOST_PROMOTION, node);
    }

    private void checkAttacks(RegisterValues healed) {
        List<String> attackers = USERS.subList(1, USERS.size());
        attackers.forEach(user -> history.runAndRollBack(() -> checkBackdating(user, healed)));
        String attacker = attackers.get(history.random.nextInt(attackers.size()));
        history.runAndRollBack(() -> {
            RegisterValues after = appendForks(attacker);
            for (String user : USERS) {
                if (!user.equals(attacker) && healed.getValue(user) >= healed.getValue(attacker)) {
                    recordViolation(after.getValue(user) < healed.getValue(user), Property.LEVEL_PROTECTION, user);
                    recordViolation(healed.isJoined(user) && !after.isJoined(user), Property.MEMBER_PROTECTION, user);
                }
            }
        });
        String lowestSender = USERS.stream()
                .filter(user -> healed.permitsChange(banUser(user, attacker)))
                .min(Comparator.comparingLong(healed::getValue))
                .orElseThrow();
        boolean hasSelfDemotion = history.nodes.stream()
                .flatMap(node -> node.changes().stream())
                .anyMatch(change -> change.isEntry()
                        && change.sender().equals(attacker)
                        && change.target().equals(attacker));
        for (Property property : List.of(Property.CREATOR_BAN, Property.ANY_BAN)) {
            history.runAndRollBack(() -> {
                history.appendAfterAll(banUser(property == Property.CREATOR_BAN ? CREATOR : lowestSender, attacker));
                boolean hasChanged = !RegisterValues.readState(history).hasSameValues(appendForks(attacker));
                recordViolation(hasChanged, property, attacker);
                recordViolation(hasChanged && !hasSelfDemotion, Property.BAN_WITHOUT_SELF_DEMOTION, attacker);
            });
        }
    }

    private void checkBackdating(String user, RegisterValues healed) {
        if (history.appendRandomFork(user) != RegisterHistory.REJECTED) {
            RegisterChange change = history.nodes.getLast().changes().getFirst();
            recordViolation(
                    !healed.permitsChange(change) && !healed.hasSameValues(RegisterValues.readState(history)),
                    change.kind() == Kind.JOIN ? Property.JOIN_BACKDATING : Property.BACKDATING,
                    history.nodes.getLast());
        }
    }

    private RegisterValues appendForks(String attacker) {
        for (int count = 0; count < ATTACK_FORK_COUNT; count++) {
            history.appendRandomFork(attacker);
        }
        return RegisterValues.readState(history);
    }

    /** Gives each name the lowest value among the writes of {@code nodes} that no other follows. */
    private static RegisterValues mergeWrites(List<Node> nodes) {
        Map<String, Long> values = new HashMap<>();
        Map<String, BitSet> replaced = new HashMap<>();
        for (Node node : nodes.reversed()) {
            node.changes()
                    .forEach(change -> RegisterValues.listWrites(change).forEach((name, value) -> {
                        BitSet past = replaced.computeIfAbsent(name, _ -> new BitSet());
                        if (!past.get(node.index())) {
                            values.merge(name, value, Math::min);
                            past.or(node.past());
                        }
                    }));
        }
        return new RegisterValues(values);
    }

    private void recordViolation(boolean isViolated, Property property, Object subject) {
        if (isViolated) {
            violations.computeIfAbsent(
                    property, _ -> (subject instanceof Node node ? node.index() : subject) + history.toString());
        }
    }
}

package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.ModerationHistory.USERS;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.AuthRules;
import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.ModerationHistory.Node;

/**
 * Checks that a ban, kick, demotion or seal holds in the resolved state, and cancels its target's concurrent changes and
 * those that depend on them. It uses only ancestry, states and the authorization rules.
 */
final class RevocationProperty {
    private static final long MODERATOR_LEVEL = 50;

    enum Violation {
        LOST_BAN,
        LOST_KICK,
        LOST_DEMOTION,
        LOST_SEAL,
        KEPT_CHANGE_OF_TARGET,
        KEPT_DEPENDENT_CHANGE
    }

    /** Why a revocation may itself be canceled, so that nothing is required of it. Version 12 has only the first four. */
    enum Exemption {
        /** A concurrent event revokes its sender, or an invite, join, join rule or promotion that its sender needs. */
        SENDER_REVOKED,
        /** Concurrent levels of at least its rank give its sender a lower level. In a ranked room, a mere lost promotion needs a witness. */
        SENDER_LOWERED,
        /** Concurrent levels of a higher rank promote its target to its rank, or raise the ban level above it. */
        FORBIDDEN_BY_HIGHER_USER,
        /** It is authorized only through power levels whose own sender is revoked. */
        LEVELS_REVOKED,
        /** Its sender, or their inviter, joined uninvited while a higher user, or any after their removal, closed the room, and that join is canceled. */
        SENDER_EXCLUDED,
        /** It needs power levels that lost their key, the resolved lineage forbids it, and an event that it ignores saw them lose. */
        LOSS_WITNESSED,
        /** Its target had lowered their own level, and concurrently acts at a former level of at least its rank. It must still hold. */
        TARGET_SELF_LOWERED;

        boolean isRankedOnly() {
            return this == SENDER_EXCLUDED || this == LOSS_WITNESSED || this == TARGET_SELF_LOWERED;
        }
    }

    /** {@code exemption} is the first that applies, or null. */
    record Result(Exemption exemption, Set<Violation> violations) {}

    private final ModerationHistory history;
    private final List<Node> nodes;
    private final Map<Node, Boolean> contestedCache = new HashMap<>();

    private RevocationProperty(ModerationHistory history) {
        this.history = history;
        nodes = history.nodes;
    }

    /** Returns one result for each revocation. */
    static List<Result> checkHistory(ModerationHistory history) {
        RevocationProperty property = new RevocationProperty(history);
        return history.nodes.stream()
                .filter(node -> node.isSealInForce || USERS.stream().anyMatch(node::revokesUser))
                .map(property::checkRevocation)
                .toList();
    }

    private Result checkRevocation(Node revocation) {
        String target = USERS.stream()
                .filter(revocation::revokesUser)
                .findFirst()
                .orElse(revocation.event.change.target().stateKey());
        Set<Violation> violations = EnumSet.noneOf(Violation.class);
        Stream.ofNullable(findLoss(revocation, target)).forEach(violations::add);
        if (!revocation.isSealInForce) {
            checkCanceledChanges(revocation, target, violations);
        }
        Exemption exemption = findExemption(revocation, target);
        Violation loss = findLoss(revocation, target);
        return exemption == Exemption.TARGET_SELF_LOWERED && loss != null
                ? new Result(null, EnumSet.of(loss))
                : new Result(exemption, violations);
    }

    private Violation findLoss(Node revocation, String target) {
        Node current = history.findResolvedNode(revocation);
        if (revocation.setsLevels()) {
            boolean isLifted =
                    nodes.stream().anyMatch(node -> node.descendsFrom(revocation) && node.compareLevel(target) > 0);
            return isLifted || current.getLevelAfter(target) <= revocation.getLevelAfter(target)
                    ? null
                    : Violation.LOST_DEMOTION;
        }
        Membership membership = history.resolvedState.getMembership(target);
        if (current != null && (current.equals(revocation) || current.descendsFrom(revocation))) {
            return null;
        } else if (revocation.isSealInForce) {
            return current != null && current.isSealInForce ? null : Violation.LOST_SEAL;
        } else if (revocation.event.getMembership() == Membership.BAN) {
            return membership == Membership.BAN || (membership == Membership.LEAVE && isUnbanned(revocation))
                    ? null
                    : Violation.LOST_BAN;
        }
        return membership == Membership.JOIN || membership == Membership.INVITE ? Violation.LOST_KICK : null;
    }

    /** A concurrent kick can win the key against such an unban, and is then no descendant of the ban. */
    private boolean isUnbanned(Node ban) {
        return isRanked()
                && nodes.stream()
                        .anyMatch(node -> node.hasSameKey(ban)
                                && node.event.getMembership() == Membership.LEAVE
                                && node.descendsFrom(ban)
                                && !isCanceled(node.event)
                                && StateEvent.getMembershipOrNone(node.event.getReplacedEvent()) == Membership.BAN);
    }

    /** A dependent change of a user above the revocation's rank may stay, or a moderator could remove an administrator. */
    private void checkCanceledChanges(Node revocation, String target, Set<Violation> violations) {
        Set<Node> canceled = new HashSet<>();
        for (Node node : nodes.subList(ModerationHistory.SETUP_EVENT_COUNT, nodes.size())) {
            boolean isDirect = node.isConcurrent(revocation) && needsRevokedRight(node, revocation, target);
            if (isDirect || (dependsOnCanceled(node, canceled) && !outranksRevocation(node, revocation, canceled))) {
                canceled.add(node);
                if (node.equals(history.findResolvedNode(node))) {
                    violations.add(isDirect ? Violation.KEPT_CHANGE_OF_TARGET : Violation.KEPT_DEPENDENT_CHANGE);
                }
            }
        }
    }

    private boolean outranksRevocation(Node node, Node revocation, Set<Node> canceled) {
        return nodes.stream()
                        .filter(other ->
                                other.setsLevels() && !canceled.contains(other) && !revocation.descendsFrom(other))
                        .mapToLong(other -> other.getLevelAfter(node.event.getSender()))
                        .reduce(node.getRank(), Math::max)
                > revocation.getRank();
    }

    private static boolean needsRevokedRight(Node node, Node revocation, String target) {
        StateEvent event = node.event;
        if (!event.getSender().equals(target)) {
            return false;
        }
        if (!revocation.setsLevels()) {
            return event.getMembership() != Membership.LEAVE
                    || !event.getStateKey().equals(target);
        }
        long level = revocation.getLevelAfter(target);
        PowerLevels levels = node.before.getPowerLevels();
        if (level >= node.getRank() || event.change.dependsOnJoinRule()) {
            return false;
        }
        return switch (event.getType()) {
            case EventTypes.MEMBER, EventTypes.SEAL ->
                !event.getStateKey().equals(target)
                        && (level < (event.getMembership() == Membership.LEAVE ? MODERATOR_LEVEL : levels.getBanLevel())
                                || level <= levels.getUserLevel(event.change.target()));
            case EventTypes.POWER_LEVELS -> level < MODERATOR_LEVEL || node.getLevelAfter(target) > level;
            default -> level < MODERATOR_LEVEL;
        };
    }

    /** Returns whether {@code node} is unauthorized with every combination of uncanceled auth events. */
    private boolean dependsOnCanceled(Node node, Set<Node> canceled) {
        if (canceled.isEmpty()) {
            return false;
        }
        String targetId = node.event.change.target().stateKey();
        for (StateEvent levels : listCandidates(node, EventTypes.POWER_LEVELS, "", canceled)) {
            for (StateEvent joinRules : listCandidates(node, EventTypes.JOIN_RULES, "", canceled)) {
                for (StateEvent sender : listCandidates(node, EventTypes.MEMBER, node.event.getSender(), canceled)) {
                    for (StateEvent target : listCandidates(node, EventTypes.MEMBER, targetId, canceled)) {
                        String violation = AuthRules.findStateViolation(
                                node.event.change,
                                levels.change.powerLevels(),
                                StateEvent.getJoinRule(joinRules),
                                StateEvent.getMembershipOrNone(sender),
                                StateEvent.getMembershipOrNone(target));
                        if (violation == null) {
                            return false;
                        }
                    }
                }
            }
        }
        return true;
    }

    /** Returns the latest event of the auth event's lineage that nothing can cancel, and the uncanceled later ones. */
    private List<StateEvent> listCandidates(Node node, String type, String stateKey, Set<Node> canceled) {
        Node own = history.findNode(node.before.get(type, stateKey));
        while (own != null && (canceled.contains(own) || isContested(own) || isCanceledBan(own))) {
            own = history.findNode(own.event.getReplacedEvent());
        }
        List<StateEvent> candidates = new ArrayList<>();
        candidates.add(own == null ? null : own.event);
        for (Node other : nodes) {
            if (other.event.getType().equals(type)
                    && other.event.getStateKey().equals(stateKey)
                    && !canceled.contains(other)
                    && !other.equals(node)
                    && !other.descendsFrom(node)
                    && (own == null || !own.descendsFrom(other))) {
                candidates.add(other.event);
            }
        }
        return candidates;
    }

    private Exemption findExemption(Node revocation, String target) {
        long rank = revocation.getRank();
        List<Node> concurrentLevels = nodes.stream()
                .filter(node -> node.setsLevels() && node.isConcurrent(revocation) && node.getRank() >= rank)
                .toList();
        if (hasRevokedAuthority(revocation.event, false, new HashSet<>())) {
            return Exemption.SENDER_REVOKED;
        } else if (concurrentLevels.stream().anyMatch(node -> node.getLevelAfter(revocation.event.getSender()) < rank)
                && (!isRanked() || history.hasWitness(revocation) || hasDisputedLevels(revocation, target))) {
            return Exemption.SENDER_LOWERED;
        } else if (concurrentLevels.stream()
                .filter(node -> node.getRank() > rank)
                .anyMatch(node -> (node.compareLevel(target) > 0 && node.getLevelAfter(target) >= rank)
                        || (node.event.change.powerLevels().getBanLevel() > rank
                                && node.before.getPowerLevels().getBanLevel() <= rank))) {
            return Exemption.FORBIDDEN_BY_HIGHER_USER;
        }
        if (needsContestedLevels(revocation)) {
            return Exemption.LEVELS_REVOKED;
        }
        if (!isRanked()) {
            return null;
        }
        if (isExcluded(revocation.before.get(EventTypes.MEMBER, revocation.event.getSender()))) {
            return Exemption.SENDER_EXCLUDED;
        }
        if (needsLostLevels(revocation) && history.hasWitness(revocation)) {
            return Exemption.LOSS_WITNESSED;
        }
        if (streamLevels(revocation)
                .filter(levels -> levels.event.getSender().equals(target) && levels.compareLevel(target) < 0)
                .anyMatch(levels -> nodes.stream()
                        .anyMatch(node -> node.event.getSender().equals(target)
                                && node.isConcurrent(levels)
                                && node.getRank() >= rank))) {
            return Exemption.TARGET_SELF_LOWERED;
        }
        return null;
    }

    /** Returns whether the levels of {@code node} are canceled, or concurrent ones lower its sender or raise its target. */
    private boolean hasDisputedLevels(Node node, String target) {
        return streamLevels(node).anyMatch(levels -> isCanceled(levels.event))
                || nodes.stream()
                        .filter(node::isConcurrent)
                        .anyMatch(other ->
                                other.compareLevel(node.event.getSender()) < 0 || other.compareLevel(target) > 0);
    }

    private boolean isRanked() {
        return history.version == RoomVersion.WEFT_1;
    }

    private boolean needsLostLevels(Node node) {
        StateEvent resolved = history.resolvedState.get(EventTypes.POWER_LEVELS, "");
        return streamLevels(node)
                        .anyMatch(levels -> !resolved.hasInLineage(levels.event)
                                && isForbidden(node, levels.before.getPowerLevels()))
                && nodes.stream()
                        .anyMatch(levels -> resolved.hasInLineage(levels.event)
                                && levels.isConcurrent(node)
                                && isForbidden(node, levels.event.change.powerLevels()));
    }

    private static boolean isForbidden(Node node, PowerLevels levels) {
        Membership target = node.before.getMembership(node.event.change.target());
        return AuthRules.findStateViolation(
                        node.event.change, levels, StateEvent.getJoinRule(null), Membership.JOIN, target)
                != null;
    }

    /** An event that follows the unban of such a ban does not depend on the unban. */
    private boolean isCanceledBan(Node node) {
        return node.event.getMembership() == Membership.BAN && isCanceled(node.event);
    }

    private boolean isCanceled(StateEvent event) {
        return history.resolvedState.marks.canceled().contains(event.index);
    }

    private boolean isExcluded(StateEvent memberEvent) {
        Node node = history.findNode(memberEvent);
        Membership replaced = StateEvent.getMembershipOrNone(memberEvent.getReplacedEvent());
        if (memberEvent.getMembership() == Membership.INVITE
                || replaced == Membership.JOIN
                || replaced == Membership.INVITE) {
            return isExcluded(node.before.get(EventTypes.MEMBER, memberEvent.getSender()));
        }
        boolean wasRemoved =
                replaced != Membership.NONE && memberEvent.getReplacedEvent().isPowerEvent();
        return isCanceled(memberEvent)
                && nodes.stream()
                        .anyMatch(other -> other.event.getType().equals(EventTypes.JOIN_RULES)
                                && other.event.change.joinRule() == JoinRule.INVITE
                                && other.isConcurrent(node)
                                && (other.getRank() > node.getRank() || wasRemoved));
    }

    private boolean needsContestedLevels(Node node) {
        return streamLevels(node)
                .anyMatch(levels -> isContested(levels) && isForbidden(node, levels.before.getPowerLevels()));
    }

    private boolean isContested(Node node) {
        return contestedCache.computeIfAbsent(node, _ -> hasRevokedAuthority(node.event, true, new HashSet<>()));
    }

    /** @param isAuthEvent whether a revocation of the event's own key counts too */
    private boolean hasRevokedAuthority(StateEvent event, boolean isAuthEvent, Set<StateEvent> visited) {
        if (event == null || !visited.add(event)) {
            return false;
        }
        Node node = history.findNode(event);
        String sender = event.getSender();
        return nodes.stream()
                        .filter(node::isConcurrent)
                        .anyMatch(other -> other.revokesUser(sender)
                                || (isAuthEvent && other.hasSameKey(node) && other.revokesUser(event.getStateKey())))
                || streamLevels(node)
                        .anyMatch(levels ->
                                levels.compareLevel(sender) > 0 && hasRevokedAuthority(levels.event, true, visited))
                || hasRevokedAuthority(node.before.get(EventTypes.MEMBER, sender), true, visited)
                || (isAuthEvent && hasRevokedAuthority(event.getReplacedEvent(), true, visited))
                || (event.getMembership() == Membership.JOIN
                        && hasRevokedAuthority(node.before.get(EventTypes.JOIN_RULES, ""), true, visited));
    }

    private Stream<Node> streamLevels(Node node) {
        return Stream.iterate(
                        node.before.get(EventTypes.POWER_LEVELS, ""),
                        levels -> levels != null,
                        StateEvent::getReplacedEvent)
                .map(history::findNode);
    }
}

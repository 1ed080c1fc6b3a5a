package org.dunmore.weft.core.register;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.register.Operations.Draft;

/** Derives the operations of one accepted state event from the resolution before it, and adds them to the graph. */
final class OperationWriter {
    private final RegisterGraph graph;
    private final Subjects subjects;
    private final Operations operations;
    private final Resolution before;
    private final int event;
    private final StateChange change;
    private final int sender;
    private final long senderLevel;

    OperationWriter(RegisterGraph graph, Resolution before, int event, StateChange change) {
        this.graph = graph;
        this.before = before;
        this.event = event;
        this.change = change;
        subjects = graph.subjects;
        operations = graph.operations;
        sender = subjects.internKey(change.sender());
        senderLevel = before.getLevels().getUserLevel(change.sender());
    }

    void addOperations(EventBody body) {
        Draft first = createDraft(body);
        addOperation(first);
        if (change.kind() != StateChange.Kind.LEVEL_DELTA) {
            return;
        }
        RegisterLevels levels = before.getLevels();
        // The properties precede the users.
        long defaultLevel = levels.getOwnValue(Subjects.USERS_DEFAULT);
        for (LevelDelta.Entry entry : levels.listChangedEntries(body)) {
            int subject = subjects.internEntry(entry.section(), entry.name());
            boolean takesDefault = entry.level() == null && entry.section().equals(LevelDelta.USERS);
            long value = takesDefault ? defaultLevel : levels.getNewValue(entry, subject);
            if (graph.hasCorrections && subject == Subjects.USERS_DEFAULT) {
                defaultLevel = value;
            }
            addOperation(new Draft(
                    entry.isUserLevel() ? OperationKind.LEVEL : OperationKind.THRESHOLD,
                    entry.level() == null ? Operations.NULL_FLAG : 0,
                    subject,
                    sender,
                    first.argument(),
                    value));
        }
    }

    private Draft createDraft(EventBody body) {
        int subject = subjects.internKey(change.key());
        return switch (change.kind()) {
            case INITIAL_JOIN -> new Draft(OperationKind.JOIN, Operations.INITIAL_FLAG, subject, sender, NONE, 0);
            case MEMBER -> new Draft(classifyMemberEvent(subject), 0, subject, sender, NONE, 0);
            case USER_SEAL ->
                new Draft(
                        OperationKind.USER_SEAL,
                        0,
                        subject,
                        sender,
                        subjects.internKey(change.target()),
                        getSealValue(body));
            case SERVER_SEAL -> {
                int server = subjects.internServer(
                        change.key().stateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
                yield new Draft(OperationKind.SERVER_SEAL, 0, subject, sender, server, getSealValue(body));
            }
            case JOIN_RULES ->
                new Draft(
                        OperationKind.JOIN_RULE,
                        0,
                        subject,
                        sender,
                        internThreshold(),
                        OperationCheck.getRuleValue(change.joinRule()));
            default ->
                new Draft(
                        OperationKind.SETTING,
                        event == 0 ? Operations.INITIAL_FLAG : 0,
                        subject,
                        sender,
                        internThreshold(),
                        0);
        };
    }

    private int internThreshold() {
        String type = change.key().type();
        return type.equals(EventTypes.THIRD_PARTY_INVITE)
                ? Subjects.INVITE
                : subjects.internSubject(LevelDelta.EVENTS, type);
    }

    private static long getSealValue(EventBody body) {
        return requireNonNull(Json.parseObject(body.content())).path("sealed").booleanValue(false) ? 0 : 1;
    }

    private OperationKind classifyMemberEvent(int target) {
        int member = before.findStateOperation(target);
        return switch (change.membership()) {
            case BAN -> OperationKind.BAN;
            case INVITE -> OperationKind.INVITE;
            case KNOCK -> OperationKind.KNOCK;
            case JOIN ->
                operations.hasKind(member, OperationKind.JOIN) || operations.hasKind(member, OperationKind.PROFILE)
                        ? OperationKind.PROFILE
                        : OperationKind.JOIN;
            case LEAVE, NONE -> {
                if (target == sender) {
                    yield OperationKind.LEAVE;
                }
                yield operations.hasKind(member, OperationKind.BAN) ? OperationKind.UNBAN : OperationKind.KICK;
            }
        };
    }

    private void addOperation(Draft draft) {
        graph.steps.addSteps(64);
        int previous = NONE;
        for (int register : listReadRegisters(draft)) {
            int winner = register == previous ? NONE : before.getWinner(register);
            if (winner != NONE) {
                operations.addCitation(register, winner);
            }
            previous = register;
        }
        int operation = operations.addOperation(event, draft, senderLevel, isLate(draft));
        int confirmedJoin = operations.findConfirmedJoin(operation);
        if (confirmedJoin != NONE) {
            operations.addConfirmer(confirmedJoin, operation);
        }
        int claimedJoin = operations.findClaimedJoin(operation);
        if (claimedJoin != NONE) {
            operations.addClaim(claimedJoin, operation);
        }
        int chain = graph.ancestry.getChain(event);
        graph.lists.addWrite(operation, chain);
        if (draft.kind() == OperationKind.LEAVE) {
            return;
        }
        graph.lists.addOperation(Subjects.ROOM, ListKind.READERS, chain, operation);
        if (draft.kind().canRevoke() || claimedJoin != NONE) {
            graph.lists.addOperation(Subjects.ROOM, ListKind.REMOVALS, chain, operation);
        }
        graph.lists.addOperation(sender, ListKind.READERS, chain, operation);
        if (draft.kind() == OperationKind.INVITE) {
            graph.lists.addOperation(draft.subject(), ListKind.READERS, chain, operation);
        } else if (draft.kind().readsTargetLevel()) {
            int target = change.isSeal() ? draft.argument() : draft.subject();
            graph.lists.addOperation(target, ListKind.TARGET_READERS, chain, operation);
        }
    }

    /** Returns, ascending, the registers that the check of {@code draft} reads or whose lineage it continues. */
    private int[] listReadRegisters(Draft draft) {
        IntArrayList registers = new IntArrayList();
        IntConsumer addValue = subject -> registers.add(RegisterField.VALUE.getRegister(subject));
        addValue.accept(sender);
        addValue.accept(Subjects.USERS_DEFAULT);
        registers.add(RegisterField.PRESENCE.getRegister(sender));
        if (draft.kind() == OperationKind.JOIN || draft.kind().writesField(RegisterField.INVITATION)) {
            registers.add(RegisterField.INVITATION.getRegister(draft.subject()));
            registers.add(RegisterField.BAN.getRegister(draft.subject()));
        } else if (draft.kind() == OperationKind.LEVEL) {
            registers.add(RegisterField.PRESENCE.getRegister(draft.subject()));
        } else if (draft.kind() == OperationKind.SERVER_SEAL) {
            for (int user = subjects.getNextUser(draft.argument()); user != NONE; user = subjects.getNextUser(user)) {
                graph.steps.addSteps(8);
                addValue.accept(user);
            }
        }
        int[] readSubjects = switch (draft.kind()) {
            case LEAVE, PROFILE -> new int[] {};
            case JOIN, KNOCK -> new int[] {Subjects.JOIN_RULE};
            case INVITE -> new int[] {Subjects.INVITE};
            case KICK -> new int[] {Subjects.KICK, draft.subject()};
            case BAN -> new int[] {Subjects.BAN, draft.subject()};
            case UNBAN -> new int[] {Subjects.BAN, Subjects.KICK, draft.subject()};
            case USER_SEAL, SERVER_SEAL -> new int[] {Subjects.BAN, draft.argument()};
            case SETTING -> new int[] {Subjects.STATE_DEFAULT, draft.argument()};
            case LEVEL, THRESHOLD, JOIN_RULE -> new int[] {Subjects.STATE_DEFAULT, draft.argument(), draft.subject()};
        };
        for (int subject : readSubjects) {
            addValue.accept(subject);
        }
        int[] sorted = registers.toIntArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private boolean isLate(Draft draft) {
        int presence = before.getWinner(RegisterField.PRESENCE.getRegister(sender));
        boolean isReturn = draft.kind() == OperationKind.JOIN
                && presence != NONE
                && operations.getKind(presence).list == ListKind.REMOVALS
                && !operations.hasKind(
                        before.getWinner(RegisterField.INVITATION.getRegister(sender)), OperationKind.INVITE);
        boolean followsReturn = draft.kind().needsJoinedSender()
                && operations.hasFlag(presence, Operations.LATE_FLAG)
                && operations.getInitialLevel(presence) >= senderLevel;
        return isReturn
                || followsReturn
                || (senderLevel != PowerLevels.INFINITE
                        && operations.hasFlag(before.getLevels().findLevelWrite(sender), Operations.LATE_FLAG));
    }
}

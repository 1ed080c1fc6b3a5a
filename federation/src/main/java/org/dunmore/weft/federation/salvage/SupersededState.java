package org.dunmore.weft.federation.salvage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.LevelEntry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.salvage.ReissueConflicts.Change;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes again what the {@link ReissueConflicts} of a room have undone. Its sender does so if local and still authorized, and
 * otherwise, for a change of access or a redaction, the sender of a returned original.
 */
final class SupersededState {
    private final NodeContext context;
    private final RoomView view;
    private final Room room;
    private final List<String> substituteSenders;

    private SupersededState(NodeContext context, RoomView view, List<StateEvent> originals) {
        this.context = context;
        this.view = view;
        room = view.getRoom();
        substituteSenders =
                originals.stream().map(StateEvent::getSender).distinct().toList();
    }

    /** Call it once for {@code originals}, which are returned state events in the order of the log. */
    static void repairRoom(NodeContext context, RoomView view, List<StateEvent> originals) {
        ReissueConflicts conflicts = new ReissueConflicts(context.store(), view, originals);
        List<Change> changes = new ArrayList<>(conflicts.listUndoneChanges());
        List<StoredEvent> redactions = conflicts.listCanceledRedactions();
        SupersededState repair = new SupersededState(context, view, originals);
        // One change can authorize another.
        while (changes.removeIf(change -> repair.repeatChange(change, false))
                || changes.removeIf(change -> change.allowsSubstitute() && repair.repeatChange(change, true))) {}
        redactions.forEach(repair::repeatRedaction);
    }

    /** Returns whether the change is in effect again. */
    private boolean repeatChange(Change change, boolean usesSubstitute) {
        StateEvent event = change.event();
        if (event.getType().equals(EventTypes.MEMBER)) {
            repeatPreconditions(event, usesSubstitute);
            if (event.getMembership() != Membership.JOIN && getMembership(event) == event.getMembership()) {
                return true;
            }
        }
        // A substitute does not repeat another user's reason.
        boolean omitsText = usesSubstitute && event.getType().equals(EventTypes.MEMBER);
        byte[] content = change.entry() != null ? encodeEntry(change.entry()) : readShownContent(event, omitsText);
        boolean repeatsText = change.entry() == null && !omitsText && view.isShownInFull(event.getPosition());
        StoredEvent repetition = authorEvent(
                listSenders(event.getSender(), usesSubstitute), event.getType(), event.getStateKey(), content);
        // A replacement makes each redaction apply to both events, but only if they have one sender.
        if (repetition != null && repeatsText && repetition.getSender().equals(event.getSender())) {
            EventReissuer.recordCopy(context, room, event.getId(), repetition.getId());
        }
        return repetition != null;
    }

    /** Repeats the kick, the unban and the invite that {@code member} needs. No server can repeat the join of another's user. */
    private void repeatPreconditions(StateEvent member, boolean usesSubstitute) {
        if (getMembership(member) == Membership.JOIN
                && (member.getMembership() == Membership.INVITE || member.getMembership() == Membership.KNOCK)) {
            repeatMembership(member, event -> event.getMembership() == Membership.LEAVE, "leave", usesSubstitute);
        }
        if (getMembership(member) == Membership.BAN && member.getMembership() != Membership.BAN) {
            repeatMembership(
                    member,
                    event -> event.getReplacedEvent() != null
                            && event.getReplacedEvent().getMembership() == Membership.BAN,
                    "leave",
                    usesSubstitute);
        }
        if (member.getMembership() == Membership.JOIN
                && getMembership(member) != Membership.JOIN
                && getMembership(member) != Membership.INVITE
                && !room.getCurrentState().getJoinRule().equals("public")) {
            repeatMembership(member, event -> event.getMembership() == Membership.INVITE, "invite", usesSubstitute);
        }
    }

    /** The sender is that of the newest event in the lineage of {@code member} for which {@code isSource} holds. */
    private void repeatMembership(
            StateEvent member, Predicate<StateEvent> isSource, String membership, boolean usesSubstitute) {
        StateEvent source = member;
        while (source != null && !isSource.test(source)) {
            source = source.getReplacedEvent();
        }
        authorEvent(
                listSenders(source == null ? null : source.getSender(), usesSubstitute),
                EventTypes.MEMBER,
                member.getStateKey(),
                Json.MAPPER.writeValueAsBytes(Map.of("membership", membership)));
    }

    private void repeatRedaction(StoredEvent redaction) {
        StoredEvent target = requireNonNull(view.getRedactions().findLatestTarget(redaction));
        if (view.isShownInFull(target.getPosition())) {
            authorEvent(
                    listSenders(redaction.getSender(), true)
                            .filter(room.getCurrentState().getPowerLevels()::permitsRedaction),
                    EventTypes.REDACTION,
                    null,
                    Json.MAPPER.writeValueAsBytes(
                            Map.of("redacts", target.getId().toString())));
        }
    }

    private Membership getMembership(StateEvent member) {
        return room.getCurrentState().getMembership(member.getStateKey());
    }

    private Stream<String> listSenders(@Nullable String sender, boolean usesSubstitute) {
        return Stream.concat(Stream.ofNullable(sender), usesSubstitute ? substituteSenders.stream() : Stream.empty())
                .filter(userId -> Identifiers.isUserOfServer(userId, context.getServerName()));
    }

    private byte[] readShownContent(StateEvent event, boolean omitsText) {
        EventBody body = room.getEvent(event.getPosition()).getBody();
        byte[] content = body.erasure() != null || (!omitsText && view.isShownInFull(event.getPosition()))
                ? body.content()
                : body.eraseContent(null).content();
        return content.length == 0 ? "{}".getBytes(UTF_8) : content;
    }

    private static byte[] encodeEntry(LevelEntry entry) {
        ObjectNode content = Json.MAPPER.createObjectNode();
        (entry.section().equals(LevelDelta.PROPERTIES) ? content : content.putObject(entry.section()))
                .put(entry.name(), entry.level());
        return Json.MAPPER.writeValueAsBytes(content);
    }

    /** Returns null if the room authorizes none of {@code senders}. */
    private @Nullable StoredEvent authorEvent(
            Stream<String> senders, String type, @Nullable String stateKey, byte[] content) {
        for (String sender : senders.toList()) {
            try {
                EventBody body = new EventBody(sender, type, stateKey, content);
                room.getRestrictions().requirePermitted(room, body);
                return context.rooms().authorEvent(room, body);
            } catch (UnauthorizedException _) {
                // The next sender may have the right.
            }
        }
        return null;
    }
}

package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Computes the events that repeat the bans by the users of a {@code replacement} in the old {@code room}, and that undo those. */
record BackwardBans(UpgradeGraph graph, Room room, WriteIndex replacement) {
    /** Returns the users who are banned in only one of the rooms. */
    List<String> listUserIds() {
        return Stream.concat(streamBannedIds(room, replacement.room), streamBannedIds(replacement.room, room))
                .toList();
    }

    private static Stream<String> streamBannedIds(Room banning, Room other) {
        return banning.getCurrentState().selectEvents(StateCategory.REMOVAL).stream()
                .filter(event -> event.getMembership() == Membership.BAN
                        && other.getCurrentState().getMembership(event.getStateKey()) != Membership.BAN)
                .map(StateEvent::getStateKey);
    }

    /** Returns the next event that the old room needs for {@code userId}, or null. A user whose ban is canceled is invited back. */
    StateCopier.@Nullable Copy createCopy(String userId) {
        StateEvent current = room.getCurrentState().get(EventTypes.MEMBER, userId);
        StateEvent member = replacement.room.getCurrentState().get(EventTypes.MEMBER, userId);
        Membership shown = current == null ? Membership.NONE : current.getMembership();
        if (member != null && member.getMembership() == Membership.BAN) {
            StateWrite ban = new StateWrite(replacement.room, member);
            CopyMark mark = ban.findMark();
            boolean stemsFromEarlierRoom =
                    mark != null && !mark.isBackward() && replacement.room.findPosition(ban.getOriginId()) < 0;
            return shown != Membership.BAN && !stemsFromEarlierRoom
                    ? createCopy(userId, Membership.BAN, ban, current)
                    : null;
        }
        if (current == null || !isOwnCopy(graph, new StateWrite(room, current))) {
            return null;
        }
        StateWrite original = new StateWrite(
                replacement.room,
                member != null ? member : replacement.room.getStateGraph().getEvent(0));
        if (shown == Membership.BAN) {
            return createCopy(userId, Membership.LEAVE, original, current);
        }
        StateEvent ban = current.getReplacedEvent();
        StateEvent beforeBan = ban == null ? null : ban.getReplacedEvent();
        return shown == Membership.LEAVE
                        && original.admitsUser()
                        && beforeBan != null
                        && new StateWrite(room, beforeBan).admitsUser()
                ? createCopy(userId, Membership.INVITE, original, current)
                : null;
    }

    /** Returns whether {@code write} is a copy from the target of {@code graph} whose basis this server holds, or is erased. */
    static boolean isOwnCopy(UpgradeGraph graph, StateWrite write) {
        Room replacement = graph.getTarget().room();
        CopyMark mark = write.findMark();
        return mark == null
                ? graph.findRoom(write.room().getId()) != null
                        && graph.getIndex(write.room()).isErasedBackwardCopy(write)
                : mark.isBackward()
                        && mark.isRevisable(roomId -> roomId.equals(replacement.getId()) ? replacement : null);
    }

    /** Returns the mark of a copy in an old room that replaces {@code current} there. */
    static CopyMark createMark(StateWrite original, @Nullable StateEvent current, WriteIndex replacement) {
        CopyMark mark = CopyMark.createMark(original, current).setBackward().protectFromEarlierRelease();
        replacement.tips.forEach(tip -> mark.addToBasis(replacement.room, tip.getId()));
        return mark;
    }

    private StateCopier.Copy createCopy(
            String userId, Membership membership, StateWrite original, @Nullable StateEvent current) {
        CopyMark mark = createMark(original, current, replacement);
        ObjectNode content = JsonFields.createObject()
                .put("membership", membership.getJsonValue())
                .set(CopyMark.PROPERTY, mark.json());
        return new StateCopier.Copy(
                EventTypes.MEMBER,
                userId,
                content,
                original.event().getId(),
                original.event().getSender(),
                membership != Membership.BAN);
    }
}

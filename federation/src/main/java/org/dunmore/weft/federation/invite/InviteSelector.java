package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Invite;

/** Decides from the stored reports, this server's copy of the room and its declines which invites a local user has. */
final class InviteSelector {
    enum State {
        PENDING,
        /** Only other servers than the inviter's have reported the invite, on links, and they could have invented its sender. */
        UNCONFIRMED,
        /** This server follows the room, whose state lists the user's membership. */
        FOLLOWED,
        DECLINED,
        /** Accepted, withdrawn, or dropped by a merge. A later report can reverse this. */
        ENDED
    }

    /** A pending invite, and the invite that the room's state has for its user. */
    record Selection(Invite invite, EventId currentId) {}

    private final NodeContext context;
    private final ReportTable table;
    private final OwnDeclines declines;

    InviteSelector(NodeContext context, ReportTable table, OwnDeclines declines) {
        this.context = context;
        this.table = table;
        this.declines = declines;
    }

    /** Returns at most one invite for each room. */
    List<Selection> listInvites(String userId) {
        return groupReports(table.listReports(userId), StoredReport::getRoomId)
                .flatMap(reports -> selectInvite(reports).stream())
                .toList();
    }

    Optional<Selection> findInvite(String userId, RoomId roomId) {
        return selectInvite(table.listReports(userId, roomId));
    }

    /** Returns the servers that report a pending invite of {@code userId}, the inviters' first. */
    List<String> listSourceNames(String userId, RoomId roomId) {
        return streamPendingInvites(table.listReports(userId, roomId))
                .flatMap(List::stream)
                .filter(StoredReport::isPending)
                .sorted(Comparator.comparing(report -> !report.isFromInviter()))
                .map(StoredReport::sourceName)
                .distinct()
                .toList();
    }

    /** Implements {@link RoomGateway#isInviteWithdrawn}. */
    boolean isInviteWithdrawn(String userId, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (room == null || member == null || member.getMembership() != Membership.INVITE) {
            return false;
        }
        return declines.isDeclined(userId, roomId, member.getId())
                || Declines.isDeclined(context.store(), member)
                || (!isFollowed(room)
                        && table.listReports(userId, roomId, member.getId()).stream()
                                .max(StoredReport.PRECEDENCE)
                                .filter(report -> !report.isPending())
                                .isPresent());
    }

    /** Declines the invite of {@code report} if it repeats one that its user has declined. */
    void inheritDecline(StoredReport report) {
        if (declines.isDeclined(
                report.getUserId(), report.getRoomId(), StrippedState.findRepeatedId(report.getInvite()))) {
            declines.addDecline(report.getUserId(), report.getRoomId(), report.getInviteId());
        }
    }

    /** Returns the state of the one invite that {@code reports} are about. */
    State computeState(List<StoredReport> reports) {
        StoredReport latest = Collections.max(reports, StoredReport.PRECEDENCE);
        if (declines.isDeclined(latest.getUserId(), latest.getRoomId(), latest.getInviteId())
                || declines.isDeclined(
                        latest.getUserId(), latest.getRoomId(), latest.report().currentId())) {
            return State.DECLINED;
        }
        Room room = context.rooms().findRoom(latest.getRoomId());
        if (!latest.isPending() || (room != null && isEndedByCopy(room, latest))) {
            return State.ENDED;
        }
        if (room != null && isFollowed(room) && isCoveredByCopy(room, latest)) {
            return State.FOLLOWED;
        }
        return reports.stream().anyMatch(report -> report.isFromInviter() || report.isImported())
                ? State.PENDING
                : State.UNCONFIRMED;
    }

    /** Selects the first to arrive, unless a report that knows its event ID names a successor. So no outsider can replace an invite. */
    private Optional<Selection> selectInvite(List<StoredReport> roomReports) {
        List<Selection> candidates = streamPendingInvites(roomReports)
                .map(InviteSelector::describeInvite)
                .toList();
        Set<EventId> inviteIds =
                candidates.stream().map(candidate -> candidate.invite.eventId()).collect(Collectors.toSet());
        return candidates.stream()
                .filter(candidate -> candidate.currentId.equals(candidate.invite.eventId())
                        || !inviteIds.contains(candidate.currentId))
                .findFirst()
                .or(() -> candidates.stream().findFirst());
    }

    private Stream<List<StoredReport>> streamPendingInvites(List<StoredReport> roomReports) {
        return groupReports(roomReports, StoredReport::getInviteId)
                .filter(reports -> computeState(reports) == State.PENDING);
    }

    /** Another server describes the room only if the inviter's does not, and never writes in the inviter's name. */
    private static Selection describeInvite(List<StoredReport> reports) {
        StoredReport latest = Collections.max(reports, StoredReport.PRECEDENCE);
        Invite invite = reports.stream()
                .filter(StoredReport::isFromInviter)
                .findFirst()
                .or(() -> reports.stream().filter(StoredReport::isImported).max(StoredReport.PRECEDENCE))
                .orElseThrow()
                .getInvite();
        if (invite.strippedState().size() == 1) {
            Stream<EventBody> description = latest.getInvite().strippedState().stream()
                    .filter(body -> !body.type().equals(EventTypes.MEMBER));
            invite = new Invite(
                    invite.roomId(),
                    invite.eventId(),
                    Stream.concat(description, invite.strippedState().stream()).toList());
        }
        return new Selection(invite, requireNonNull(latest.report().currentId()));
    }

    /** The copy counts like a report, except that it knows best what its own user did. */
    static boolean isEndedByCopy(Room room, StoredReport report) {
        return InviteLineage.isAnswered(room, report.getUserId(), report.getInviteId())
                || (room.findPosition(report.getInviteId()) >= 0
                        && room.getStateGraph().getCommittedEventCount()
                                >= report.report().version()
                        && (room.getCurrentState().getMembership(report.getUserId()) != Membership.INVITE
                                || InviteLineage.findEnd(room, report.getUserId(), report.getInviteId()) != null));
    }

    /** A followed room can lack an invite, if another local user has joined through a member that lacked it. */
    private static boolean isCoveredByCopy(Room room, StoredReport report) {
        Membership membership = room.getCurrentState().getMembership(report.getUserId());
        return room.findPosition(report.getInviteId()) >= 0
                || (membership != Membership.NONE && membership != Membership.LEAVE);
    }

    private boolean isFollowed(Room room) {
        return room.getServers().isJoined(context.getServerName()) && !room.awaitsOwnEvents();
    }

    private static <K> Stream<List<StoredReport>> groupReports(
            List<StoredReport> reports, Function<StoredReport, K> keyGetter) {
        return reports.stream()
                .collect(Collectors.groupingBy(keyGetter, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream();
    }
}

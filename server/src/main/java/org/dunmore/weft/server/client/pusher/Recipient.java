package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RoomRules;

/** Collects the events of one slice of a room's log that notify one user. */
final class Recipient {
    private final String userId;
    private final RoomView view;
    private final RoomRules rules;
    private final ReadAccess access;
    private final int startPosition;
    private final List<Integer> answeredPositions;
    private final IntList highlightPositions = new IntArrayList(0);

    /** The last notifying events that are no highlights. */
    private final IntSortedSet otherPositions = new IntAVLTreeSet();

    Recipient(String userId, RoomView view, RoomRules rules) {
        this.userId = userId;
        this.view = view;
        this.rules = rules;
        access = view.getAccess(userId);
        StateEvent member = access.isJoined() ? access.findLatestJoin() : access.getMemberEvent();
        if (member == null || rules.getMode() == RoomRules.Mode.MUTED) {
            startPosition = Integer.MAX_VALUE;
        } else {
            startPosition =
                    access.isJoined() ? Memberships.findUnreadStartPosition(view, member) : member.getPosition();
        }
        answeredPositions = member == null || !access.isJoined() ? List.of() : view.listAnsweredPositions(member);
    }

    /** Returns the position of the user's invite, or the start of the membership, before which no event notifies. */
    int getStartPosition() {
        return startPosition;
    }

    boolean hasCustomRules() {
        return rules.getMode() == RoomRules.Mode.CUSTOM;
    }

    void offerEvent(int position, PushEvent event) {
        if (position < startPosition
                || answeredPositions.contains(position)
                || event.getSender().equals(userId)) {
            return;
        }
        PushRules.Outcome outcome = rules.evaluateRules(event, userId).outcome();
        if (outcome == PushRules.Outcome.NONE
                || !(access.isJoined()
                        ? position > startPosition && access.canSee(position)
                        : position == startPosition)) {
            return;
        }
        if (outcome == PushRules.Outcome.HIGHLIGHT) {
            highlightPositions.add(position);
        } else {
            otherPositions.add(position);
            if (otherPositions.size() > PendingPushes.MAX_OTHER_EVENTS_PER_ROOM) {
                otherPositions.remove(otherPositions.firstInt());
            }
        }
    }

    /** Offers the last visible ones of the plain texts at the ascending {@code positions}. */
    void offerLastText(IntList positions) {
        if (rules.getMode() != RoomRules.Mode.PREDEFINED || !access.isJoined()) {
            return;
        }
        for (int index = positions.size() - 1;
                index >= 0 && positions.getInt(index) > getSupersededPosition();
                index--) {
            PushEvent event = PushEvent.readEvent(view, positions.getInt(index));
            if (event != null) {
                offerEvent(positions.getInt(index), event);
            }
        }
    }

    void dropHighlights(IntSet positions) {
        highlightPositions.removeIf((int position) -> positions.contains(position));
    }

    /** Drops the other events, and returns the positions of the highlights. */
    IntList retainHighlights() {
        otherPositions.clear();
        return highlightPositions;
    }

    void queueNotifications(PushSender sender, InviteScanner invites, Predicate<Pusher.Key> pusherFilter) {
        if (otherPositions.isEmpty() && highlightPositions.isEmpty()) {
            return;
        }
        if (!access.isJoined()) {
            invites.queueInvites(
                    userId, Map.of(getEventId(startPosition), view.getRoom().getId()));
        } else {
            sender.queueEvents(
                    userId,
                    pusherFilter,
                    view.getRoom().getId(),
                    highlightPositions.intStream().mapToObj(this::getEventId).toList(),
                    otherPositions.intStream().mapToObj(this::getEventId).toList());
        }
    }

    /** Returns the position up to which no further event can enter {@link #otherPositions}. */
    private int getSupersededPosition() {
        return otherPositions.size() < PendingPushes.MAX_OTHER_EVENTS_PER_ROOM
                ? startPosition
                : otherPositions.firstInt();
    }

    private String getEventId(int position) {
        return view.getRoom().getEvent(position).getId().toString();
    }
}

package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import org.dunmore.weft.core.state.StateEvent;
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
    private final IntList highlightPositions = new IntArrayList(0);
    private int lastPosition = -1;

    Recipient(String userId, RoomView view, RoomRules rules) {
        this.userId = userId;
        this.view = view;
        this.rules = rules;
        access = view.getAccess(userId);
        StateEvent member = access.isJoined() ? access.findLatestJoin() : access.getMemberEvent();
        startPosition =
                member == null || rules.getMode() == RoomRules.Mode.MUTED ? Integer.MAX_VALUE : member.getPosition();
    }

    /** Returns the position of the user's join or invite, before which no event notifies. */
    int getStartPosition() {
        return startPosition;
    }

    boolean hasCustomRules() {
        return rules.getMode() == RoomRules.Mode.CUSTOM;
    }

    void offerEvent(int position, PushEvent event) {
        if (position < startPosition || event.getSender().equals(userId)) {
            return;
        }
        PushRules.Outcome outcome = rules.evaluateRules(event, userId).outcome();
        if (outcome == PushRules.Outcome.NONE
                || !(access.isJoined() ? access.canSee(position) : position == startPosition)) {
            return;
        }
        if (outcome == PushRules.Outcome.HIGHLIGHT) {
            highlightPositions.add(position);
        } else {
            lastPosition = position;
        }
    }

    /** Offers the last visible one of the plain texts at the ascending {@code positions}. */
    void offerLastText(IntList positions) {
        if (rules.getMode() != RoomRules.Mode.PREDEFINED || !access.isJoined()) {
            return;
        }
        for (int index = positions.size() - 1;
                index >= 0 && positions.getInt(index) > Math.max(startPosition, lastPosition);
                index--) {
            PushEvent event = PushEvent.readEvent(view, positions.getInt(index));
            if (event != null) {
                offerEvent(positions.getInt(index), event);
            }
        }
    }

    void queueNotifications(PushSender sender, InviteScanner invites) {
        if (lastPosition < 0 && highlightPositions.isEmpty()) {
            return;
        }
        if (!access.isJoined()) {
            invites.queueInvites(
                    userId, Map.of(getEventId(startPosition), view.getRoom().getId()));
        } else {
            sender.queueEvents(
                    userId,
                    view.getRoom().getId(),
                    highlightPositions.intStream().mapToObj(this::getEventId).toList(),
                    lastPosition < 0 ? null : getEventId(lastPosition));
        }
    }

    private String getEventId(int position) {
        return view.getRoom().getEvent(position).getId().toString();
    }
}

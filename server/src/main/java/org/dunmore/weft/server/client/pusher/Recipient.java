package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.push.EventBatch;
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

    private boolean areOthersSuperseded;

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

    RoomRules getRules() {
        return rules;
    }

    /** Returns whether a text that names nobody can add to this user's notifications. */
    boolean needsPlainTexts() {
        return hasCustomRules() || (rules.getMode() == RoomRules.Mode.PREDEFINED && !areOthersSuperseded);
    }

    void offerEvent(int position, PushEvent event) {
        PushRules.Outcome outcome =
                position < startPosition || event.getSender().equals(userId)
                        ? PushRules.Outcome.NONE
                        : rules.evaluateRules(event, userId).outcome();
        if (outcome != PushRules.Outcome.NONE && isDue(position)) {
            if (outcome == PushRules.Outcome.HIGHLIGHT) {
                highlightPositions.add(position);
            } else {
                addOther(position);
            }
        }
    }

    /** Has the effect of {@link #offerEvent} for the {@code offsets} of {@code batch}, which starts at {@code batchPosition}. */
    void offerBatch(EventBatch batch, int batchPosition, BitSet offsets) {
        EventBatch.Outcomes outcomes = batch.evaluateRules(rules, userId, offsets);
        BitSet highlights = outcomes.highlights();
        for (int offset = highlights.nextSetBit(0); offset >= 0; offset = highlights.nextSetBit(offset + 1)) {
            if (isDue(batchPosition + offset)) {
                highlightPositions.add(batchPosition + offset);
            }
        }
        BitSet others = outcomes.notifications();
        others.andNot(highlights);
        for (int offset = others.length() - 1;
                offset >= 0 && !areOthersSuperseded && !hasAllOthers();
                offset = others.previousSetBit(offset - 1)) {
            if (isDue(batchPosition + offset)) {
                addOther(batchPosition + offset);
            }
        }
    }

    /** Forgets the offered events, which a later slice offers again. If they would replace all others, no other is collected. */
    void endLookAhead() {
        areOthersSuperseded = hasAllOthers();
        highlightPositions.clear();
        otherPositions.clear();
    }

    private boolean hasAllOthers() {
        return otherPositions.size() == PendingPushes.MAX_OTHER_EVENTS_PER_ROOM;
    }

    private boolean isDue(int position) {
        return !answeredPositions.contains(position)
                && (access.isJoined()
                        ? position > startPosition && access.canSee(position)
                        : position == startPosition);
    }

    private void addOther(int position) {
        otherPositions.add(position);
        if (otherPositions.size() > PendingPushes.MAX_OTHER_EVENTS_PER_ROOM) {
            otherPositions.remove(otherPositions.firstInt());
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

    private String getEventId(int position) {
        return view.getRoom().getEvent(position).getId().toString();
    }
}

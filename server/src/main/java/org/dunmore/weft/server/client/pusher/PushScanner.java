package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.feed.FeedConsumer;

/** Finds, for each user with a pusher, the highlights and the last other notifying event among a room's new events. */
final class PushScanner implements FeedConsumer {
    private static final int MAX_EVENTS_PER_SLICE = 2048;
    private static final int MAX_LIVE_EVENTS_PER_SLICE = 256;
    private static final int MAX_CACHED_ROOMS = 4096;

    private final TimelineServices timeline;
    private final ServerLogGate serverLog;
    private final Pushers pushers;
    private final PushSender sender;
    private final InviteScanner invites;
    private final RoomGaps gaps;
    private final LiveEvents liveEvents;
    private final SkippedEvents skippedEvents;
    private final Function<Room, MessageIndex> messageIndexes;
    private final Map<RoomId, Members> membersByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    /**
     * @param userIds the joined or invited users who have a pusher
     * @param returnedIds the joined ones among them whose {@link SkippedEvents} have yet to be scanned
     */
    private record Members(int frontier, List<String> userIds, Deque<String> returnedIds) {}

    PushScanner(
            TimelineServices timeline,
            ServerLogGate serverLog,
            Pushers pushers,
            PushSender sender,
            InviteScanner invites,
            RoomGaps gaps,
            SkippedEvents skippedEvents,
            Function<Room, MessageIndex> messageIndexes) {
        this.messageIndexes = messageIndexes;
        this.skippedEvents = skippedEvents;
        this.timeline = timeline;
        this.serverLog = serverLog;
        this.pushers = pushers;
        this.sender = sender;
        this.invites = invites;
        this.gaps = gaps;
        liveEvents = new LiveEvents(timeline.rooms());
        pushers.addChangeListener(_ -> membersByRoom.clear());
        timeline.rooms().addDeletionListener(room -> membersByRoom.remove(room.getId()));
    }

    @Override
    public int consumeEvents(Room room, int startPosition, int endPosition) {
        Members members = updateMembers(room, startPosition);
        List<String> userIds = members.userIds;
        // After a data loss a room can return before its members' pushers. A long wait delays no pusher that has
        // returned.
        if (!serverLog.areRowsReady() || (userIds.isEmpty() && serverLog.mayLackRows())) {
            return startPosition;
        }
        if (userIds.isEmpty()) {
            liveEvents.advanceCursor(room, endPosition);
            return endPosition;
        }
        if (!scanSkippedEvents(room, members.returnedIds, startPosition)) {
            return startPosition;
        }
        liveEvents.advanceCursor(room, startPosition);
        if (gaps.isScanSlow(endPosition - startPosition)) {
            scanLiveEvents(room, userIds);
        }
        if (!gaps.admitScan(room, endPosition - startPosition)) {
            return startPosition;
        }
        RoomView view = timeline.views().getView(room);
        List<Recipient> recipients = createRecipients(view, userIds);
        List<Recipient> customRecipients =
                recipients.stream().filter(Recipient::hasCustomRules).toList();
        int position = Math.clamp(
                recipients.stream().mapToInt(Recipient::getStartPosition).min().orElseThrow(),
                startPosition,
                endPosition);
        int sliceEndPosition = Math.min(endPosition, position + MAX_EVENTS_PER_SLICE);
        long deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        IntList textPositions = new IntArrayList();
        while (position < sliceEndPosition) {
            // Without custom rules, plain text is no highlight, so only the last one needs to be parsed.
            boolean isText = isPlainText(room, position);
            if (isText) {
                textPositions.add(position);
            }
            offerEvent(view, position++, isText ? customRecipients : recipients);
            if (System.nanoTime() - deadlineNanos > 0) {
                break;
            }
        }
        for (Recipient recipient : recipients) {
            recipient.offerLastText(textPositions);
            recipient.dropHighlights(liveEvents.getNotifiedPositions(room));
            recipient.queueNotifications(sender, invites);
        }
        return position;
    }

    /** Scans one slice of what was skipped before {@code endPosition} for {@code userIds}, and removes the finished ones. Returns whether none remains. */
    private boolean scanSkippedEvents(Room room, Deque<String> userIds, int endPosition) {
        long deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        while (!userIds.isEmpty()) {
            String userId = userIds.getFirst();
            RoomView view = timeline.views().getView(room);
            List<Recipient> recipients = createRecipients(view, List.of(userId));
            int position = Math.max(
                    skippedEvents.findStartPosition(room, userId),
                    recipients.getFirst().getStartPosition());
            while (position < endPosition) {
                offerEvent(view, position++, recipients);
                if (System.nanoTime() - deadlineNanos > 0) {
                    break;
                }
            }
            recipients.getFirst().queueNotifications(sender, invites);
            if (position < endPosition) {
                skippedEvents.setStartPosition(room, userId, position);
                return false;
            }
            skippedEvents.deleteStartPosition(room, userIds.removeFirst());
        }
        return true;
    }

    /** Queues the highlights among the live events behind a gap. */
    private void scanLiveEvents(Room room, List<String> userIds) {
        IntList positions = liveEvents.takePositions(room, MAX_LIVE_EVENTS_PER_SLICE);
        if (positions.isEmpty()) {
            return;
        }
        RoomView view = timeline.views().getView(room);
        List<Recipient> recipients = createRecipients(view, userIds);
        List<Recipient> customRecipients =
                recipients.stream().filter(Recipient::hasCustomRules).toList();
        long deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        int scannedCount = 0;
        do {
            int position = positions.getInt(scannedCount++);
            offerEvent(view, position, isPlainText(room, position) ? customRecipients : recipients);
        } while (scannedCount < positions.size() && System.nanoTime() - deadlineNanos < 0);
        liveEvents.returnPositions(room, positions.subList(scannedCount, positions.size()));
        for (Recipient recipient : recipients) {
            liveEvents.getNotifiedPositions(room).addAll(recipient.retainHighlights());
            recipient.queueNotifications(sender, invites);
        }
    }

    private boolean isPlainText(Room room, int position) {
        return messageIndexes.apply(room).isPlainText(room.getEvent(position));
    }

    private List<Recipient> createRecipients(RoomView view, List<String> userIds) {
        return userIds.stream()
                .map(userId -> new Recipient(
                        userId,
                        view,
                        timeline.userData()
                                .getPushRules(userId)
                                .selectForRoom(view.getRoom().getId())))
                .toList();
    }

    private static void offerEvent(RoomView view, int position, List<Recipient> recipients) {
        PushEvent event = recipients.isEmpty() ? null : PushEvent.readEvent(view, position);
        if (event != null) {
            recipients.forEach(recipient -> recipient.offerEvent(position, event));
        }
    }

    /** Records that the events from {@code startPosition} on are skipped for the users who are not joined. */
    private Members updateMembers(Room room, int startPosition) {
        Members cached = membersByRoom.get(room.getId());
        if (cached != null && cached.frontier == room.getCurrentFrontier()) {
            return cached;
        }
        Members members = new Members(room.getCurrentFrontier(), new ArrayList<>(), new ArrayDeque<>());
        for (String userId : pushers.getUserIds()) {
            if (room.getStateGraph().namesUser(userId)) {
                Membership membership = room.getCurrentState().getMembership(userId);
                boolean hasSkippedEvents = skippedEvents.findStartPosition(room, userId) >= 0;
                if (membership == Membership.JOIN && hasSkippedEvents) {
                    members.returnedIds.add(userId);
                } else if (membership != Membership.JOIN && !hasSkippedEvents) {
                    skippedEvents.setStartPosition(room, userId, startPosition);
                }
                if (membership == Membership.JOIN || membership == Membership.INVITE) {
                    members.userIds.add(userId);
                }
            }
        }
        membersByRoom.put(room.getId(), members);
        return members;
    }
}

package org.dunmore.weft.server.client.pusher;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.feed.FeedConsumer;

/** Finds, for each user with a pusher, the highlights and the last other notifying event among a room's new events. */
final class PushScanner implements FeedConsumer {
    private static final int MAX_EVENTS_PER_SLICE = 2048;
    private static final int SLICE_SHRINK_FACTOR = 8;
    private static final int MAX_LIVE_EVENTS_PER_SLICE = 256;
    private static final int MAX_CACHED_ROOMS = 4096;

    private final TimelineServices timeline;
    private final ServerLogGate serverLog;
    private final Pushers pushers;
    private final PushSender sender;
    private final InviteScanner invites;
    private final RoomGaps gaps;
    private final LiveEvents liveEvents;
    private final PusherCursors cursors;
    private final SkippedEvents skippedEvents;
    private final SealedEvents sealedEvents;
    private final Function<Room, MessageIndex> messageIndexes;
    private final Map<RoomId, Members> membersByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    /** The rooms whose cursor waits for lost pushers, with the length up to which all present pushers are served. */
    private final Map<RoomId, Integer> idleLengthsByRoom = new HashMap<>();

    /** It falls after a slice that took too long, and grows slowly. */
    private int maxSliceLength = MAX_EVENTS_PER_SLICE;

    /** The users for whom a scan runs, and which of their pushers get its result. */
    private record Audience(List<String> userIds, Predicate<Pusher.Key> pusherFilter) {}

    /**
     * @param userIds the joined or invited users who have a pusher
     * @param returnedIds the joined ones among them whose {@link SkippedEvents} have yet to be scanned
     * @param unsealedPositions the {@link SealedEvents} that are no longer void, and have yet to be scanned
     */
    private record Members(
            int frontier, List<String> userIds, Deque<String> returnedIds, Deque<Integer> unsealedPositions) {}

    PushScanner(
            TimelineServices timeline,
            ServerContext context,
            Pushers pushers,
            PushSender sender,
            InviteScanner invites,
            RoomGaps gaps,
            SkippedEvents skippedEvents,
            Function<Room, MessageIndex> messageIndexes) {
        this.messageIndexes = messageIndexes;
        this.skippedEvents = skippedEvents;
        this.timeline = timeline;
        serverLog = context.gateway().getServerLog();
        cursors = new PusherCursors(context.store());
        sealedEvents = new SealedEvents(context.store());
        this.pushers = pushers;
        this.sender = sender;
        this.invites = invites;
        this.gaps = gaps;
        liveEvents = new LiveEvents(timeline.rooms());
        pushers.addChangeListener(userId -> {
            if (pushers.listPushers(userId).isEmpty()) {
                timeline.rooms().getRooms().stream()
                        .filter(room -> room.getStateGraph().namesUser(userId)
                                && skippedEvents.findStartPosition(room, userId) >= 0)
                        .forEach(room -> skippedEvents.deleteStartPosition(room, userId));
            }
            membersByRoom.clear();
            idleLengthsByRoom.clear();
        });
        timeline.rooms().addDeletionListener(room -> {
            membersByRoom.remove(room.getId());
            idleLengthsByRoom.remove(room.getId());
        });
    }

    @Override
    public int consumeEvents(Room room, int startPosition, int endPosition) {
        if (Objects.equals(idleLengthsByRoom.get(room.getId()), endPosition) && serverLog.mayLackRows()) {
            return startPosition;
        }
        idleLengthsByRoom.remove(room.getId());
        Members members = updateMembers(room, startPosition);
        if (!serverLog.areRowsReady()
                || !scanSkippedEvents(room, members.returnedIds, startPosition)
                || !scanUnsealedEvents(room, members)) {
            return startPosition;
        }
        Map<Pusher.Key, Integer> positions = cursors.readPositions(room);
        return positions.isEmpty() && !serverLog.mayLackRows()
                ? scanNewEvents(room, new Audience(members.userIds, _ -> true), startPosition, endPosition)
                : scanAhead(room, members.userIds, positions, startPosition, endPosition);
    }

    /** Scans a slice for each pusher from its own position, and returns the position of the room's cursor. */
    private int scanAhead(
            Room room, List<String> userIds, Map<Pusher.Key, Integer> positions, int cursorPosition, int endPosition) {
        NavigableMap<Integer, Set<Pusher.Key>> groups = userIds.stream()
                .flatMap(userId -> pushers.listPushers(userId).stream())
                .map(Pusher::getKey)
                .collect(Collectors.groupingBy(
                        key -> Math.max(cursorPosition, positions.getOrDefault(key, 0)),
                        TreeMap::new,
                        Collectors.toSet()));
        int minPosition = endPosition;
        for (int startPosition : groups.headMap(endPosition).keySet()) {
            Set<Pusher.Key> keys = requireNonNull(groups.get(startPosition));
            Audience audience = new Audience(
                    keys.stream().map(Pusher.Key::userId).distinct().toList(), keys::contains);
            int position = startPosition == groups.lastKey()
                    ? scanNewEvents(room, audience, startPosition, endPosition)
                    : scanSlice(room, audience, startPosition, endPosition, IntSet.of());
            keys.forEach(key -> positions.put(key, position));
            minPosition = Math.min(minPosition, position);
        }
        int nextPosition = serverLog.mayLackRows() ? cursorPosition : minPosition;
        positions.values().removeIf(position -> position <= nextPosition);
        cursors.writePositions(room, positions);
        if (minPosition == endPosition && nextPosition < endPosition) {
            idleLengthsByRoom.put(room.getId(), endPosition);
        }
        return nextPosition;
    }

    /** Scans events that no pusher has passed, and returns the next position. */
    private int scanNewEvents(Room room, Audience audience, int startPosition, int endPosition) {
        if (audience.userIds.isEmpty()) {
            liveEvents.advanceCursor(room, endPosition);
            return endPosition;
        }
        liveEvents.advanceCursor(room, startPosition);
        if (gaps.isScanSlow(endPosition - startPosition)) {
            scanLiveEvents(room, audience);
        }
        return scanSlice(room, audience, startPosition, endPosition, liveEvents.getNotifiedPositions(room));
    }

    private int scanSlice(Room room, Audience audience, int startPosition, int endPosition, IntSet notifiedPositions) {
        if (!gaps.admitScan(room, endPosition - startPosition)) {
            return startPosition;
        }
        RoomView view = timeline.views().getView(room);
        List<Recipient> recipients = createRecipients(view, audience.userIds);
        int position = Math.clamp(
                recipients.stream().mapToInt(Recipient::getStartPosition).min().orElseThrow(),
                startPosition,
                endPosition);
        PushSlice slice = new PushSlice(messageIndexes.apply(room), view, recipients);
        int nextPosition = slice.offerEvents(position, Math.min(endPosition, position + maxSliceLength), endPosition);
        if (nextPosition < 0) {
            maxSliceLength = Math.max(1, maxSliceLength / SLICE_SHRINK_FACTOR);
            return position;
        }
        maxSliceLength = Math.min(MAX_EVENTS_PER_SLICE, maxSliceLength + maxSliceLength / SLICE_SHRINK_FACTOR + 1);
        sealedEvents.addPositions(room, slice.getVoidPositions());
        for (Recipient recipient : recipients) {
            recipient.dropHighlights(notifiedPositions);
            recipient.queueNotifications(sender, invites, audience.pusherFilter);
        }
        return nextPosition;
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
            recipients.getFirst().queueNotifications(sender, invites, _ -> true);
            if (position < endPosition) {
                skippedEvents.setStartPosition(room, userId, position);
                return false;
            }
            skippedEvents.deleteStartPosition(room, userIds.removeFirst());
        }
        return true;
    }

    /** Scans one slice of the unsealed events of {@code members}. Returns whether none remains. */
    private boolean scanUnsealedEvents(Room room, Members members) {
        if (members.unsealedPositions.isEmpty()) {
            return true;
        }
        RoomView view = timeline.views().getView(room);
        List<Recipient> recipients = createRecipients(view, members.userIds);
        long deadlineNanos = System.nanoTime() + WorkQueue.TURN_NANOS;
        do {
            int position = members.unsealedPositions.removeFirst();
            offerEvent(view, position, recipients);
            sealedEvents.removePosition(room, position);
        } while (!members.unsealedPositions.isEmpty() && System.nanoTime() - deadlineNanos < 0);
        recipients.forEach(recipient -> recipient.queueNotifications(sender, invites, _ -> true));
        return members.unsealedPositions.isEmpty();
    }

    /** Queues the highlights among the live events behind a gap. */
    private void scanLiveEvents(Room room, Audience audience) {
        IntList positions = liveEvents.takePositions(room, MAX_LIVE_EVENTS_PER_SLICE);
        if (positions.isEmpty()) {
            return;
        }
        RoomView view = timeline.views().getView(room);
        List<Recipient> recipients = createRecipients(view, audience.userIds);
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
            recipient.queueNotifications(sender, invites, audience.pusherFilter);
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
        Members members =
                new Members(room.getCurrentFrontier(), new ArrayList<>(), new ArrayDeque<>(), new ArrayDeque<>());
        sealedEvents.listPositions(room).stream()
                .filter(position -> !timeline.views().getView(room).isVoid(room.getEvent(position)))
                .forEach(members.unsealedPositions::add);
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

package org.dunmore.weft.server.client.keys;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Whose keys each local user must query again. Changes are numbered within one run and kept in the heap. A client whose number
 * is older is told that every user of its encrypted rooms has changed, which is also right after a restore.
 */
final class DeviceListChanges {
    /** The change number of a client whose last sync preceded this run. */
    static final long UNKNOWN_NUMBER = -1;

    private static final int MAX_CHANGES_PER_OBSERVER = 512;

    private final EncryptedRooms rooms;
    private final Consumer<String> userWaker;
    private final Map<String, ObservedChanges> changesByObserver = new HashMap<>();
    private long lastNumber;

    private static final class ObservedChanges {
        /** In ascending order of the numbers. It has every change after {@code startNumber}. */
        final SequencedMap<String, Long> numbersByUser = new LinkedHashMap<>();

        long startNumber;

        ObservedChanges(long startNumber) {
            this.startNumber = startNumber;
        }
    }

    DeviceListChanges(EncryptedRooms rooms, Consumer<String> userWaker) {
        this.rooms = rooms;
        this.userWaker = userWaker;
        rooms.addMembershipListener((room, userId) -> {
            room.localMembers.forEach(observerId -> reportUser(observerId, userId));
            if (changesByObserver.containsKey(userId)) {
                room.streamMembers().forEach(memberId -> reportUser(userId, memberId));
            }
        });
    }

    /** Reports {@code userId} to that user, and to those who share an encrypted room with that user. */
    void handleKeyChange(String userId) {
        if (!changesByObserver.isEmpty()) {
            reportUser(userId, userId);
            rooms.listRooms(userId)
                    .forEach(room -> room.localMembers.forEach(observerId -> reportUser(observerId, userId)));
        }
    }

    void reportUser(String observerId, String userId) {
        ObservedChanges changes = changesByObserver.get(observerId);
        if (changes != null) {
            changes.numbersByUser.putLast(userId, ++lastNumber);
            if (changes.numbersByUser.size() > MAX_CHANGES_PER_OBSERVER) {
                changes.startNumber = changes.numbersByUser.pollFirstEntry().getValue();
            }
            userWaker.accept(observerId);
        }
    }

    /** Starts to record changes for {@code observerId}, and returns the number of the last one. */
    long observeChanges(String observerId) {
        rooms.updateIndex();
        ObservedChanges changes = changesByObserver.computeIfAbsent(observerId, _ -> new ObservedChanges(lastNumber));
        return changes.numbersByUser.isEmpty()
                ? changes.startNumber
                : changes.numbersByUser.lastEntry().getValue();
    }

    /** Returns the lists {@code changed} and {@code left} for the changes after {@code sinceNumber}. */
    ObjectNode renderChanges(String observerId, long sinceNumber) {
        List<EncryptedRooms.IndexedRoom> observerRooms = rooms.listRooms(observerId);
        ObservedChanges changes = changesByObserver.getOrDefault(observerId, new ObservedChanges(Long.MAX_VALUE));
        Set<String> changedUsers = new LinkedHashSet<>();
        if (sinceNumber < changes.startNumber) {
            changedUsers.add(observerId);
            observerRooms.forEach(room -> room.streamMembers().forEach(changedUsers::add));
        }
        ObjectNode lists = JsonFields.createObject();
        ArrayNode leftUsers = lists.putArray("left");
        changes.numbersByUser.forEach((userId, number) -> {
            if (number <= sinceNumber) {
                return;
            }
            if (userId.equals(observerId) || observerRooms.stream().anyMatch(room -> room.hasMember(userId))) {
                changedUsers.add(userId);
            } else {
                leftUsers.add(userId);
            }
        });
        changedUsers.forEach(lists.putArray("changed")::add);
        return lists;
    }
}

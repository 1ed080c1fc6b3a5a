package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;

/** P6: a merge undoes a change only because of a concurrent change. Takes ancestry from the parents alone. */
final class CausalityChecker {
    private record Key(String type, String stateKey) {}

    /** @param past the indexes in {@link #changes} of this accepted state event and of its ancestors */
    private record Change(int position, Key key, List<Key> readKeys, BitSet past) {}

    private final Room room;
    private final List<Change> changes = new ArrayList<>();
    private final Map<Key, BitSet> changesByKey = new HashMap<>();
    private final List<BitSet> pastsByPosition = new ArrayList<>();

    CausalityChecker(Room room) {
        this.room = room;
        for (int position = 0; position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            BitSet past = new BitSet();
            for (int parentPosition : event.getParentPositions()) {
                past.or(pastsByPosition.get(parentPosition));
            }
            pastsByPosition.add(past);
            if (event.isState() && event.isAccepted()) {
                addChange(event, past);
            }
        }
    }

    /** Requires that the current state maps the key of each uncontested event (docs/spec/resolution.md) to it or a descendant. */
    void checkUncontestedChanges() {
        BitSet contested = new BitSet();
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            StateEvent current = room.getCurrentState().get(change.key.type, change.key.stateKey);
            if (isContested(index, contested)) {
                contested.set(index);
            } else if (current == null
                    || !pastsByPosition.get(current.getPosition()).get(index)) {
                throw new AssertionError("P6: a merge undid the uncontested event %s of %s"
                        .formatted(room.getEvent(change.position).getId(), change.key));
            }
        }
    }

    private void addChange(StoredEvent event, BitSet past) {
        EventBody body = event.getBody();
        Key key = new Key(body.type(), requireNonNull(body.stateKey()));
        List<Key> readKeys = new ArrayList<>(
                List.of(new Key(EventTypes.POWER_LEVELS, ""), new Key(EventTypes.MEMBER, body.sender())));
        if (key.type.equals(EventTypes.MEMBER) || key.type.equals(EventTypes.SEAL)) {
            readKeys.add(key);
        }
        if (key.type.equals(EventTypes.MEMBER)) {
            Membership membership = room.getState(event.getFrontierAfter()).getMembership(key.stateKey);
            if (membership != Membership.LEAVE && membership != Membership.BAN) {
                readKeys.add(new Key(EventTypes.JOIN_RULES, ""));
            }
        }
        past.set(changes.size());
        getChanges(key).set(changes.size());
        changes.add(new Change(event.getPosition(), key, readKeys, past));
    }

    private boolean isContested(int index, BitSet contested) {
        Change change = changes.get(index);
        return hasConcurrentChange(index, change.key)
                || change.readKeys.stream().anyMatch(key -> {
                    int previousIndex = getChanges(key).previousSetBit(index - 1);
                    return hasConcurrentChange(index, key) || (previousIndex >= 0 && contested.get(previousIndex));
                });
    }

    private boolean hasConcurrentChange(int index, Key key) {
        return getChanges(key).stream()
                .anyMatch(other -> !changes.get(index).past.get(other)
                        && !changes.get(other).past.get(index));
    }

    private BitSet getChanges(Key key) {
        return changesByKey.computeIfAbsent(key, _ -> new BitSet());
    }
}

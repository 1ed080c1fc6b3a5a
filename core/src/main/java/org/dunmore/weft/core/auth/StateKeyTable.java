package org.dunmore.weft.core.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.jspecify.annotations.Nullable;

/** Numbers the state keys of one room densely. {@link HashMap} treeifies buckets, so chosen collisions cost O(log n). */
public final class StateKeyTable {
    public static final int CREATE_INDEX = 0;
    public static final int POWER_LEVELS_INDEX = 1;
    public static final int JOIN_RULES_INDEX = 2;

    /** Null at the index of a key that {@link #unloadKeys} removed. */
    private final List<@Nullable StateKey> keys = new ArrayList<>();

    private final IntFunction<StateKey> keyLoader;
    private final Map<String, KeysOfType> keysByType = new HashMap<>();
    private final KeysOfType users = new KeysOfType(EventTypes.MEMBER, new HashMap<>());

    private int unloadedCount;

    private record KeysOfType(String type, Map<String, StateKey> byStateKey) {}

    /** {@code keyLoader} reads the stored key with an index, for the keys that {@link #unloadKeys} removed. */
    public StateKeyTable(IntFunction<StateKey> keyLoader) {
        this.keyLoader = keyLoader;
        keysByType.put(EventTypes.MEMBER, users);
        internKey(EventTypes.CREATE, "");
        internKey(EventTypes.POWER_LEVELS, "");
        internKey(EventTypes.JOIN_RULES, "");
    }

    public int size() {
        return keys.size();
    }

    public StateKey getKey(int index) {
        StateKey key = keys.get(index);
        if (key == null) {
            key = keyLoader.apply(index);
            keys.set(index, key);
            users.byStateKey.putIfAbsent(key.stateKey(), key);
            unloadedCount--;
        }
        return key;
    }

    public int getLoadedCount() {
        return keys.size() - unloadedCount;
    }

    boolean isLoaded(int index) {
        return keys.get(index) != null;
    }

    /**
     * Removes from the heap the stored user keys from {@code startIndex} on that {@code usedIndexes} lacks, counted from
     * {@code startIndex}. Data formats up to 5 have a key for each name that any power levels ever listed.
     */
    public void unloadKeys(int startIndex, BitSet usedIndexes) {
        for (int index = startIndex; index < keys.size(); index++) {
            StateKey key = getKey(index);
            if (!usedIndexes.get(index - startIndex) && key.type().equals(EventTypes.MEMBER)) {
                keys.set(index, null);
                users.byStateKey.remove(key.stateKey());
                unloadedCount++;
            }
        }
    }

    public @Nullable StateKey findKey(String type, String stateKey) {
        KeysOfType keysOfType = keysByType.get(type);
        return keysOfType == null ? null : keysOfType.byStateKey.get(stateKey);
    }

    public @Nullable StateKey findUser(String userId) {
        return users.byStateKey.get(userId);
    }

    /** Returns the key of {@code userId}, and throws {@link MalformedDataException} if it is not a user ID. */
    StateKey internUser(String userId, String fieldName) {
        StateKey user = findUser(userId);
        if (user == null && !Identifiers.isUserId(userId)) {
            throw new MalformedDataException(fieldName + " is not a valid user ID");
        }
        return user != null ? user : internKey(EventTypes.MEMBER, userId);
    }

    public StateKey internKey(String type, String stateKey) {
        KeysOfType keysOfType = keysByType.computeIfAbsent(type, _ -> new KeysOfType(type, new HashMap<>(2)));
        StateKey key = keysOfType.byStateKey.get(stateKey);
        if (key == null) {
            key = new StateKey(keys.size(), keysOfType.type, stateKey);
            keysOfType.byStateKey.put(stateKey, key);
            keys.add(key);
        }
        return key;
    }

    /** Removes the keys whose index is {@code size} or greater. */
    public void truncate(int size) {
        while (keys.size() > size) {
            StateKey key = requireNonNull(keys.removeLast());
            KeysOfType keysOfType = requireNonNull(keysByType.get(key.type()));
            keysOfType.byStateKey.remove(key.stateKey());
            if (keysOfType.byStateKey.isEmpty() && !key.type().equals(EventTypes.MEMBER)) {
                keysByType.remove(key.type());
            }
        }
    }

    /** Writes the keys from {@code startIndex} on. */
    public void writeKeys(int startIndex, ByteWriter writer) {
        writer.writeList(keys.subList(startIndex, keys.size()), (key, _) -> {
            writer.writeString(requireNonNull(key).type().equals(EventTypes.MEMBER) ? "" : key.type());
            writer.writeString(key.stateKey());
        });
    }

    /** Appends the keys that {@link #writeKeys} wrote. */
    public void readKeys(ByteReader reader) {
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            String type = reader.readTrustedString();
            internKey(type.isEmpty() ? EventTypes.MEMBER : type, reader.readTrustedString());
        }
    }

    /** Returns the user key {@code index} from what {@link #writeKeys} wrote for {@code startIndex}. */
    public static StateKey readUserKey(ByteReader reader, int startIndex, int index) {
        reader.readVarint();
        // Each key is a type and a state key.
        for (int skippedCount = 0; skippedCount < 2 * (index - startIndex) + 1; skippedCount++) {
            reader.skip(reader.readVarint());
        }
        return new StateKey(index, EventTypes.MEMBER, reader.readTrustedString());
    }
}

package org.dunmore.weft.server.client.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/**
 * The user names and display names that local users have ever had in one room. It finds whom a text may name, in a time that
 * does not grow with their number, so that the rules run only for those users.
 */
public final class LocalNames {
    private static final int ROOM_HASH = hashLongestWord("room".getBytes(UTF_8));

    private final Room room;
    private final String serverName;

    /** A text that has a name has each of its ASCII words, so the longest one is its key. */
    private final Int2ObjectMap<Set<String>> usersByWordHash = new Int2ObjectOpenHashMap<>(0);

    /** By the first code point of a name without an ASCII word. */
    private final Int2ObjectMap<Set<String>> usersByCodePoint = new Int2ObjectOpenHashMap<>(0);

    private int stateEventCount;

    public LocalNames(Room room, String serverName) {
        this.room = room;
        this.serverName = serverName;
    }

    /** Returns false only if the JSON {@code content} has neither a name nor {@code @room}. It builds no tree. */
    public boolean mayMention(byte[] content) {
        readMemberEvents();
        if (anyWordMatches(
                content,
                true,
                (hash, offset, _) ->
                        usersByWordHash.containsKey(hash) || (hash == ROOM_HASH && content[offset - 1] == '@'))) {
            return true;
        }
        return !usersByCodePoint.isEmpty()
                && new String(content, UTF_8)
                        .toLowerCase(Locale.ROOT)
                        .codePoints()
                        .anyMatch(usersByCodePoint::containsKey);
    }

    /** Returns a superset of the users whose name is in the body of {@code event}, other than its sender. */
    public Set<String> listCandidates(PushEvent event) {
        readMemberEvents();
        String body = event.getLowerCaseBody();
        Set<String> userIds = new LinkedHashSet<>();
        var _ = anyWordMatches(body.getBytes(UTF_8), false, (hash, _, _) -> {
            userIds.addAll(usersByWordHash.getOrDefault(hash, Set.of()));
            return false;
        });
        if (!usersByCodePoint.isEmpty()) {
            body.codePoints()
                    .distinct()
                    .forEach(point -> userIds.addAll(usersByCodePoint.getOrDefault(point, Set.of())));
        }
        userIds.remove(event.getSender());
        return userIds;
    }

    private void readMemberEvents() {
        StateGraph graph = room.getStateGraph();
        for (; stateEventCount < graph.getCommittedEventCount(); stateEventCount++) {
            if (!graph.isMemberEvent(stateEventCount)) {
                continue;
            }
            StateEvent event = graph.getEvent(stateEventCount);
            String userId = event.getStateKey();
            if (Identifiers.isUserOfServer(userId, serverName)) {
                addName(userId, PushEvent.getLocalpart(userId));
                addName(userId, PushEvent.readDisplayName(room, event).toLowerCase(Locale.ROOT));
            }
        }
    }

    private void addName(String userId, String name) {
        byte[] bytes = name.getBytes(UTF_8);
        if (anyWordMatches(bytes, false, (_, _, _) -> true)) {
            addUser(usersByWordHash, hashLongestWord(bytes), userId);
        } else if (!name.isEmpty()) {
            addUser(usersByCodePoint, name.codePointAt(0), userId);
        }
    }

    /** Most keys have one user, for whom an immutable set takes a tenth of the heap. */
    private static void addUser(Int2ObjectMap<Set<String>> usersByKey, int key, String userId) {
        Set<String> userIds = usersByKey.getOrDefault(key, Set.of());
        if (userIds.isEmpty()) {
            usersByKey.put(key, Set.of(userId));
        } else if (!userIds.contains(userId)) {
            Set<String> grownIds = userIds.size() == 1 ? new LinkedHashSet<>(userIds) : userIds;
            grownIds.add(userId);
            usersByKey.put(key, grownIds);
        }
    }

    private static int hashLongestWord(byte[] text) {
        int[] hashAndLength = new int[2];
        var _ = anyWordMatches(text, false, (hash, _, length) -> {
            if (length > hashAndLength[1]) {
                hashAndLength[0] = hash;
                hashAndLength[1] = length;
            }
            return false;
        });
        return hashAndLength[0];
    }

    @FunctionalInterface
    private interface WordTest {
        boolean matchesWord(int lowerCaseHash, int offset, int length);
    }

    /** With {@code isJson}, an escape ends a word, and one of a code point matches, because it can hide any letter. */
    private static boolean anyWordMatches(byte[] text, boolean isJson, WordTest test) {
        int offset = 0;
        while (offset < text.length) {
            int startOffset = offset;
            int hash = 0;
            while (offset < text.length && text[offset] > 0 && Glob.isWordCharacter((char) text[offset])) {
                hash = 31 * hash + (text[offset++] | ('a' - 'A'));
            }
            if (offset > startOffset && test.matchesWord(hash, startOffset, offset - startOffset)) {
                return true;
            }
            boolean isEscape = isJson && offset + 1 < text.length && text[offset] == '\\';
            if (isEscape && text[offset + 1] == 'u') {
                return true;
            }
            offset += isEscape ? 2 : 1;
        }
        return false;
    }
}

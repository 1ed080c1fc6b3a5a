package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The body of a sliding sync request (docs/reference/sliding-sync.md).
 *
 * @param toDeviceToken null if that extension is off, and empty before its first response
 */
record SlidingRequest(
        String connectionId,
        Map<String, ListConfig> lists,
        Map<RoomId, RoomConfig> subscriptions,
        List<RoomId> unsubscribedRoomIds,
        boolean hasAccountData,
        boolean hasKeys,
        @Nullable String toDeviceToken) {
    /** The heap that the parsed form of a body of short strings takes. */
    static final int HEAP_BYTES_PER_BODY_BYTE = 16;

    static final int MAX_SUBSCRIPTIONS = 256;

    private static final int MAX_LISTS = 100;
    private static final int MAX_SPACES = 100;
    private static final int MAX_RANGES = 16;
    private static final int MAX_ID_BYTES = 255;

    /** Both indexes are inclusive. */
    record Range(int firstIndex, int lastIndex) {}

    record ListConfig(List<Range> ranges, RoomListFilter filter, RoomConfig room) {
        boolean includesIndex(int index) {
            for (Range range : ranges) {
                if (index >= range.firstIndex && index <= range.lastIndex) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The lists and subscriptions to which an extension applies. */
    private record ExtensionScope(boolean isEnabled, Set<String> listNames, Set<String> roomIds) {
        static ExtensionScope fromJson(JsonFields extension) {
            return new ExtensionScope(
                    extension.getBoolean("enabled", false), getNames(extension, "lists"), getNames(extension, "rooms"));
        }

        boolean includesName(String name, boolean isList) {
            Set<String> names = isList ? listNames : roomIds;
            return isEnabled && (names.contains("*") || names.contains(name));
        }

        private static Set<String> getNames(JsonFields extension, String property) {
            return extension.object().hasNonNull(property)
                    ? new HashSet<>(extension.getStrings(property))
                    : Set.of("*");
        }
    }

    private record ConfigParser(String userId, Map<RoomConfig.Extension, ExtensionScope> scopes) {
        RoomConfig parseConfig(JsonFields config, String name, boolean isList) {
            return new RoomConfig(
                    Math.min(config.getCount("timeline_limit", 0), EventFilter.MAX_LIMIT),
                    Set.of(RequiredState.fromJson(config, userId)),
                    scopes.entrySet().stream()
                            .filter(entry -> entry.getValue().includesName(name, isList))
                            .map(Map.Entry::getKey)
                            .collect(Collectors.toUnmodifiableSet()));
        }
    }

    static SlidingRequest fromJson(JsonFields body, String userId) {
        JsonFields extensions = body.getObjectOrEmpty("extensions");
        ConfigParser parser = new ConfigParser(
                userId,
                Stream.of(RoomConfig.Extension.values())
                        .collect(Collectors.toMap(
                                extension -> extension,
                                extension -> ExtensionScope.fromJson(extensions.getObjectOrEmpty(
                                        extension.name().toLowerCase(Locale.ROOT))))));
        Map<String, ListConfig> lists = new LinkedHashMap<>();
        visitEntries(
                body,
                "lists",
                MAX_LISTS,
                (name, list) -> lists.put(
                        JsonFields.requireMaxBytes("the name of a list", name, MAX_ID_BYTES),
                        new ListConfig(
                                parseRanges(list),
                                RoomListFilter.fromJson(list.getObjectOrEmpty("filters")),
                                parser.parseConfig(list, name, true))));
        Map<RoomId, RoomConfig> subscriptions = new LinkedHashMap<>();
        // After an expiry, a client repeats at once what it has named over time, so an excess is no error.
        JsonFields configs = body.getObjectOrEmpty("room_subscriptions");
        configs.object().propertyNames().stream()
                .skip(Math.max(0, configs.object().size() - MAX_SUBSCRIPTIONS))
                .forEach(name -> {
                    JsonFields config = configs.getObject(name);
                    parseRoomIds(List.of(name))
                            .forEach(roomId -> subscriptions.put(roomId, parser.parseConfig(config, name, false)));
                });
        JsonFields toDevice = extensions.getObjectOrEmpty("to_device");
        SlidingRequest request = new SlidingRequest(
                Objects.requireNonNullElse(body.findString("conn_id", MAX_ID_BYTES), ""),
                lists,
                subscriptions,
                parseRoomIds(body.getStrings("unsubscribe_rooms")),
                extensions.getObjectOrEmpty("account_data").getBoolean("enabled", false),
                extensions.getObjectOrEmpty("e2ee").getBoolean("enabled", false),
                toDevice.getBoolean("enabled", false) ? toDevice.getString("since", "") : null);
        if (request.collectSpaceIds().size() > MAX_SPACES) {
            throw MatrixException.createInvalidParameterError(
                    "the filters of all lists must name at most " + MAX_SPACES + " different spaces");
        }
        return request;
    }

    Set<RoomId> collectSpaceIds() {
        return lists.values().stream()
                .flatMap(list -> list.filter().spaceIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the elements of the array {@code name}, each of which must be an array of two valid values. */
    static List<JsonNode> getPairs(
            JsonFields fields, String name, int maxCount, Predicate<JsonNode> isValid, String valueType) {
        JsonNode pairs = fields.object().path(name);
        if (fields.object().hasNonNull(name)
                && !(pairs.isArray()
                        && pairs.size() <= maxCount
                        && pairs.valueStream()
                                .allMatch(pair -> pair.isArray()
                                        && pair.size() == 2
                                        && pair.valueStream().allMatch(isValid)))) {
            throw MatrixException.createInvalidParameterError(
                    name + " must be an array of at most " + maxCount + " pairs of " + valueType);
        }
        return pairs.valueStream().toList();
    }

    static List<RoomId> parseRoomIds(List<String> texts) {
        List<RoomId> roomIds = new ArrayList<>();
        for (String text : texts) {
            try {
                roomIds.add(RoomId.parse(text));
            } catch (MalformedDataException _) {
                // A link can name a room of another Matrix server, and a request ignores every unknown room.
            }
        }
        return roomIds;
    }

    private static List<Range> parseRanges(JsonFields list) {
        List<Range> ranges = getPairs(
                        list,
                        "ranges",
                        MAX_RANGES,
                        index -> index.isIntegralNumber()
                                && index.bigIntegerValue().signum() >= 0,
                        "non-negative integers")
                .stream()
                .map(pair -> new Range(
                        pair.get(0).intValue(Integer.MAX_VALUE), pair.get(1).intValue(Integer.MAX_VALUE)))
                .toList();
        return list.object().hasNonNull("ranges") ? ranges : List.of(new Range(0, Integer.MAX_VALUE));
    }

    private static void visitEntries(
            JsonFields body, String name, int maxCount, BiConsumer<String, JsonFields> visitor) {
        JsonFields entries = body.getObjectOrEmpty(name);
        if (entries.object().size() > maxCount) {
            throw MatrixException.createInvalidParameterError(
                    name + " has " + entries.object().size() + " entries, but the limit is " + maxCount);
        }
        entries.object().propertyNames().forEach(key -> visitor.accept(key, entries.getObject(key)));
    }
}

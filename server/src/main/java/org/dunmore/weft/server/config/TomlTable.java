package org.dunmore.weft.server.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Typed access to one table of a TOML file. Every error names the file and the setting. */
final class TomlTable {
    private final Path file;
    private final String namePrefix;
    private final JsonNode values;
    private final Set<String> knownKeys = new LinkedHashSet<>();
    private final List<TomlTable> children = new ArrayList<>();

    private TomlTable(Path file, String namePrefix, JsonNode values) {
        this.file = file;
        this.namePrefix = namePrefix;
        this.values = values;
    }

    static TomlTable parse(Path file, String text) {
        try {
            return new TomlTable(file, "", new TomlMapper().readTree(text));
        } catch (JacksonException e) {
            int lineNumber = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
            String location = lineNumber < 1 ? "" : ", line " + lineNumber;
            String excerpt = lineNumber < 1 ? "" : "\n  " + quoteLine(text, lineNumber);
            throw new ConfigException(file + location + ": invalid TOML: " + e.getOriginalMessage() + excerpt, e);
        }
    }

    /** Shows characters outside ASCII by name, because a no-break space or a curly quote looks like valid syntax. */
    private static String quoteLine(String text, int lineNumber) {
        return text.lines()
                .skip(lineNumber - 1)
                .findFirst()
                .orElse("")
                .codePoints()
                .mapToObj(codePoint -> codePoint >= ' ' && codePoint <= '~'
                        ? Character.toString(codePoint)
                        : "<" + Character.getName(codePoint) + ">")
                .collect(Collectors.joining());
    }

    boolean hasSetting(String key) {
        knownKeys.add(key);
        return values.has(key);
    }

    TomlTable getTable(String key) {
        TomlTable table = new TomlTable(file, key + ".", getValue(key, JsonNode::isObject, "a table"));
        children.add(table);
        return table;
    }

    String getString(String key, String defaultValue) {
        return hasSetting(key)
                ? getValue(key, JsonNode::isString, "a string in quotes").asString()
                : defaultValue;
    }

    boolean getBoolean(String key, boolean defaultValue) {
        return hasSetting(key)
                ? getValue(key, JsonNode::isBoolean, "true or false").asBoolean()
                : defaultValue;
    }

    double getNumber(String key, double min, double max, double defaultValue) {
        Predicate<JsonNode> isInRange =
                value -> value.isNumber() && value.doubleValue(Double.NaN) >= min && value.doubleValue() <= max;
        return hasSetting(key)
                ? getValue(key, isInRange, "a number from " + min + " to " + max)
                        .doubleValue()
                : defaultValue;
    }

    /** Returns a whole number of mebibytes in bytes. */
    long getMebibytes(String key, int defaultValue, int maxValue) {
        return (long) getCount(key, "MiB", defaultValue, maxValue) << 20;
    }

    int getCount(String key, String unit, int defaultValue, int maxValue) {
        JsonNode value = getValue(
                key,
                node -> node.isIntegralNumber()
                        && node.canConvertToInt()
                        && node.asInt() >= 0
                        && node.asInt() <= maxValue,
                "a whole number of " + unit + " from 0 to " + maxValue);
        return hasSetting(key) ? value.asInt() : defaultValue;
    }

    /** Returns the constant whose name, in lower case, is the setting's value. */
    <E extends Enum<E>> E getEnum(String key, E defaultValue) {
        Map<String, E> constants = new LinkedHashMap<>();
        for (E constant : defaultValue.getDeclaringClass().getEnumConstants()) {
            constants.put(constant.name().toLowerCase(Locale.ROOT), constant);
        }
        String text = getString(key, defaultValue.name().toLowerCase(Locale.ROOT));
        E constant = constants.get(text);
        if (constant == null) {
            throw createError(key, "expected one of " + constants.keySet() + ", found \"" + text + "\"");
        }
        return constant;
    }

    /** Resolves a relative path against the directory of the TOML file. */
    Path getPath(String key, String defaultValue) {
        return resolvePath(key, getString(key, defaultValue));
    }

    List<Path> getPaths(String key, String exampleElement) {
        return getStrings(key, exampleElement).stream()
                .map(text -> resolvePath(key, text))
                .toList();
    }

    private Path resolvePath(String key, String text) {
        if (text.isEmpty()) {
            throw createError(key, "a path is required");
        }
        try {
            return file.toAbsolutePath().resolveSibling(text).normalize();
        } catch (InvalidPathException e) {
            throw createError(key, e.getReason());
        }
    }

    Path getRequiredPath(String key) {
        return getPath(key, "");
    }

    InetSocketAddress getListenAddress(String key, String defaultValue) {
        InetSocketAddress address = parseAddress(key, getString(key, defaultValue));
        return new InetSocketAddress(parseIpAddress(key, address.getHostString()), address.getPort());
    }

    Set<InetAddress> getIpAddresses(String key) {
        return getStrings(key, "127.0.0.1").stream()
                .map(text -> parseIpAddress(key, text))
                .collect(Collectors.toUnmodifiableSet());
    }

    List<String> getAddresses(String key) {
        List<String> addresses = getStrings(key, "192.0.2.1:8448");
        for (String text : addresses) {
            InetSocketAddress address = parseAddress(key, text);
            if (address.getPort() == 0 || Set.of("0.0.0.0", "::").contains(address.getHostString())) {
                throw createError(key, "expected an address that another machine can dial, found \"" + text + "\"");
            }
        }
        return addresses;
    }

    /** Fails on a key, here or in a nested table, that no getter has requested. */
    void rejectUnknownSettings() {
        for (String key : values.propertyNames()) {
            if (!knownKeys.contains(key)) {
                throw createError(key, "unknown setting; expected one of " + knownKeys);
            }
        }
        children.forEach(TomlTable::rejectUnknownSettings);
    }

    ConfigException createError(String key, String problem) {
        return new ConfigException(file + ": " + namePrefix + key + ": " + problem);
    }

    List<String> getStrings(String key, String exampleElement) {
        JsonNode array = getValue(
                key,
                value -> value.isArray() && value.valueStream().allMatch(JsonNode::isString),
                "a list such as [\"" + exampleElement + "\"]");
        return array.valueStream().map(JsonNode::asString).toList();
    }

    private InetAddress parseIpAddress(String key, String text) {
        try {
            return InetAddress.ofLiteral(text);
        } catch (IllegalArgumentException e) {
            throw createError(key, "expected an IP address, found \"" + text + "\"");
        }
    }

    private InetSocketAddress parseAddress(String key, String text) {
        try {
            return HostAndPort.parse(text);
        } catch (IllegalArgumentException e) {
            throw createError(key, String.valueOf(e.getMessage()));
        }
    }

    /** Returns a missing node if the table lacks {@code key}. */
    private JsonNode getValue(String key, Predicate<JsonNode> hasExpectedType, String expectedType) {
        JsonNode value = values.path(key);
        if (hasSetting(key) && !hasExpectedType.test(value)) {
            throw createError(key, "expected " + expectedType + ", found " + value);
        }
        return value;
    }
}

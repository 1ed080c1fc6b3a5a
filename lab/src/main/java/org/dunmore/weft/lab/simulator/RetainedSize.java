package org.dunmore.weft.lab.simulator;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.security.Key;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that one simulated server's node retains, without its disk and the simulator. It follows the fields of
 * every class on the class path, and estimates the JDK's containers from their contents. References count as 4 bytes.
 */
public final class RetainedSize {
    private static final String LAB_PACKAGE = "org.dunmore.weft.lab";
    private static final int HEADER_BYTES = 12;
    private static final int REFERENCE_BYTES = 4;
    private static final int CONTAINER_BYTES = 64;

    /** A linked hash map's entry and its slot. */
    private static final int ENTRY_BYTES = 48;

    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> pending = new ArrayDeque<>();
    private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();
    private final Map<Class<?>, Boolean> isExcludedByClass = new HashMap<>();
    private final Function<Class<?>, Boolean> isExcluded;

    private RetainedSize(String... excludedPackages) {
        // A native key links to the provider's list of all native objects of the JVM, which any collection changes.
        isExcluded = type -> type == MemorySwapFile.class
                || Key.class.isAssignableFrom(type)
                || Stream.of(excludedPackages).anyMatch(type.getPackageName()::startsWith);
    }

    public static long measureBytes(SimulatedServer server) {
        return new RetainedSize(LAB_PACKAGE).walkNode(server);
    }

    public static long measureObjectBytes(Object root) {
        return new RetainedSize(LAB_PACKAGE).walkObject(root);
    }

    /** Omits the rooms' logs, indexes and caches, which leaves the protocol's state and buffers. */
    public static long measureProtocolBytes(SimulatedServer server) {
        return new RetainedSize(LAB_PACKAGE, Room.class.getPackageName(), RoomState.class.getPackageName())
                .walkNode(server);
    }

    private long walkNode(SimulatedServer server) {
        return walkObject(server.getNode());
    }

    private long walkObject(Object root) {
        addReference(root);
        long totalBytes = 0;
        while (!pending.isEmpty()) {
            totalBytes += (visitObject(pending.remove()) + 7) & -8;
        }
        return totalBytes;
    }

    private void addReference(@Nullable Object target) {
        if (target != null
                && !isExcludedByClass.computeIfAbsent(target.getClass(), isExcluded)
                && visited.add(target)) {
            pending.add(target);
        }
    }

    /** Queues what {@code object} refers to, and returns its own size. */
    private long visitObject(Object object) {
        Class<?> type = object.getClass();
        if (object instanceof Object[] elements) {
            Arrays.asList(elements).forEach(this::addReference);
        }
        if (type.isArray()) {
            return HEADER_BYTES + Integer.BYTES + (long) Array.getLength(object) * getFieldBytes(type.componentType());
        }
        if (!type.getModule().isNamed()) {
            return HEADER_BYTES
                    + fieldsByClass.computeIfAbsent(type, RetainedSize::listFields).stream()
                            .mapToLong(field -> visitField(object, field))
                            .sum();
        }
        return CONTAINER_BYTES
                + switch (object) {
                    case Map<?, ?> map -> {
                        map.keySet().forEach(this::addReference);
                        map.values().forEach(this::addReference);
                        yield (long) map.size() * ENTRY_BYTES;
                    }
                    case Collection<?> collection -> {
                        collection.forEach(this::addReference);
                        yield (long) collection.size()
                                * (collection instanceof Set ? ENTRY_BYTES : 2 * REFERENCE_BYTES);
                    }
                    case String text -> text.length();
                    case BitSet bits -> bits.size() / Byte.SIZE;
                    default -> 0;
                };
    }

    private int visitField(Object object, Field field) {
        if (!field.getType().isPrimitive()) {
            try {
                addReference(field.get(object));
            } catch (IllegalAccessException e) {
                throw new LinkageError("cannot read " + field, e);
            }
        }
        return getFieldBytes(field.getType());
    }

    private static List<Field> listFields(Class<?> type) {
        List<Field> fields = Stream.<Class<?>>iterate(
                        type, current -> !current.getModule().isNamed(), Class::getSuperclass)
                .flatMap(current -> Stream.of(current.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .toList();
        fields.forEach(field -> field.setAccessible(true));
        return fields;
    }

    private static int getFieldBytes(Class<?> type) {
        return switch (type.getName()) {
            case "byte", "boolean" -> 1;
            case "long", "double" -> 8;
            default -> REFERENCE_BYTES;
        };
    }
}

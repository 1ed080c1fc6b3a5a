package org.dunmore.weft.server.client.render;

import java.util.List;
import org.dunmore.weft.server.http.MatrixException;

/**
 * The value of a filter's {@code types} or {@code not_types}, in which {@code *} matches any sequence of characters.
 *
 * @param wildcardPatterns the literals before, between and after the wildcards of each pattern that has any
 */
record TypePatterns(PackedStrings patterns, List<List<String>> wildcardPatterns) {
    static final TypePatterns NONE = new TypePatterns(PackedStrings.EMPTY, List.of());

    /** The time to match one event is proportional to the total length of the patterns with wildcards. */
    private static final int MAX_WILDCARD_PATTERNS_LENGTH = 1024;

    /** The heap that a string in a list takes besides its characters. */
    private static final int STRING_OVERHEAD_BYTES = 56;

    /** Throws {@link MatrixException}, which names {@code propertyName}, if {@code patterns} exceeds the limit. */
    static TypePatterns compilePatterns(String propertyName, List<String> patterns) {
        List<String> withWildcards =
                patterns.stream().filter(pattern -> pattern.contains("*")).toList();
        if (withWildcards.stream().mapToInt(String::length).sum() > MAX_WILDCARD_PATTERNS_LENGTH) {
            throw MatrixException.createInvalidParameterError("the patterns with wildcards in filter property "
                    + propertyName + " exceed " + MAX_WILDCARD_PATTERNS_LENGTH + " characters in total");
        }
        return patterns.isEmpty()
                ? NONE
                : new TypePatterns(
                        new PackedStrings(patterns),
                        withWildcards.stream()
                                .map(pattern -> List.of(pattern.split("\\*+", -1)))
                                .toList());
    }

    boolean matchesType(String type) {
        for (List<String> literals : wildcardPatterns) {
            if (matchesLiterals(type, literals)) {
                return true;
            }
        }
        return patterns.contains(type);
    }

    int estimateRetainedBytes() {
        return patterns.estimateRetainedBytes()
                + wildcardPatterns.stream()
                        .flatMap(List::stream)
                        .mapToInt(literal -> STRING_OVERHEAD_BYTES + literal.length())
                        .sum();
    }

    /** Matches without backtracking: each literal between wildcards takes its first occurrence. */
    private static boolean matchesLiterals(String type, List<String> literals) {
        int offset = type.startsWith(literals.getFirst()) ? literals.getFirst().length() : -1;
        for (int i = 1; i < literals.size() - 1 && offset >= 0; i++) {
            int index = type.indexOf(literals.get(i), offset);
            offset = index < 0 ? -1 : index + literals.get(i).length();
        }
        return offset >= 0
                && type.length() - offset >= literals.getLast().length()
                && type.endsWith(literals.getLast());
    }
}

package org.dunmore.weft.server.client.unread;

/** Recognizes the content of a message that counts for everyone in the main timeline, without building a tree. */
final class OrdinaryContent {
    private OrdinaryContent() {}

    /**
     * Returns true only if {@code content} has no relation, no mention, no {@code m.notice} and no {@code .keeps_unread}.
     * False says nothing about it.
     */
    static boolean isOrdinary(byte[] content) {
        int endOffset = content.length - 2;
        for (int offset = 1; offset < endOffset; offset++) {
            byte value = content[offset];
            if ((value == '{' && content[offset + 1] != '}')
                    || (value == '\\' && content[offset + 1] == 'u')
                    || (value == '.'
                            && (hasLetters(content, offset + 1, 'n', 'o')
                                    || hasLetters(content, offset + 1, 'k', 'e')))) {
                return false;
            }
        }
        return true;
    }

    /** Ignores case, as the patterns of push rules do. */
    private static boolean hasLetters(byte[] content, int offset, char first, char second) {
        return Character.toLowerCase((char) content[offset]) == first
                && Character.toLowerCase((char) content[offset + 1]) == second;
    }
}

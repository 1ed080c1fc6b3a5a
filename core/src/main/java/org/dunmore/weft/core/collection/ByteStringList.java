package org.dunmore.weft.core.collection;

/** A list of byte strings in {@link PagedIntArray}s. */
public final class ByteStringList {
    /** For each string, a long: the index in {@link #words} of its length, which its bytes follow. */
    private final PagedIntArray offsets;

    private final PagedIntArray words;

    public ByteStringList(PageCache cache) {
        offsets = new PagedIntArray(cache);
        words = new PagedIntArray(cache);
    }

    public int getSize() {
        return (int) (offsets.getSize() / 2);
    }

    public void addBytes(byte[] bytes) {
        offsets.addLong(words.getSize());
        words.addInt(bytes.length);
        for (int start = 0; start < bytes.length; start += Integer.BYTES) {
            int word = 0;
            for (int i = start; i < Math.min(start + Integer.BYTES, bytes.length); i++) {
                word |= Byte.toUnsignedInt(bytes[i]) << (Byte.SIZE * (i - start));
            }
            words.addInt(word);
        }
    }

    public byte[] getBytes(int index) {
        long offset = offsets.getLong(2L * index);
        byte[] bytes = new byte[words.getInt(offset)];
        int word = 0;
        for (int i = 0; i < bytes.length; i++) {
            word = (i & (Integer.BYTES - 1)) == 0 ? words.getInt(++offset) : word >>> Byte.SIZE;
            bytes[i] = (byte) word;
        }
        return bytes;
    }

    /** Removes the strings from the index {@code maxSize} on. */
    public void truncate(int maxSize) {
        if (maxSize < getSize()) {
            words.truncate(offsets.getLong(2L * maxSize));
            offsets.truncate(2L * maxSize);
        }
    }
}

package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.core.codec.MalformedDataException;

/** The record IDs that start with the {@code depth} hexadecimal digits of {@code prefix}. */
record IdRange(int depth, long prefix) {
    static final int ID_BITS = 60;
    static final int DIGIT_BITS = 4;
    static final int PART_COUNT = 1 << DIGIT_BITS;
    static final IdRange ALL = new IdRange(0, 0);

    IdRange {
        if (depth > ID_BITS / DIGIT_BITS || prefix >>> (depth * DIGIT_BITS) != 0) {
            throw new MalformedDataException("prefix " + prefix + " at depth " + depth + " is no range of record IDs");
        }
    }

    long getStartId() {
        return prefix << (ID_BITS - depth * DIGIT_BITS);
    }

    long getEndId() {
        return (prefix + 1) << (ID_BITS - depth * DIGIT_BITS);
    }

    IdRange getPart(int index) {
        return new IdRange(depth + 1, (prefix << DIGIT_BITS) + index);
    }
}

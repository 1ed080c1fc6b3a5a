package org.dunmore.weft.federation.invite;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** Identifies an invite by the first bytes of its event ID, and what a report says of it by {@code contentHash}. */
record ReportHash(long invitePrefix, int contentHash) {
    static ReportHash computeHash(EventId inviteId, @Nullable EventId currentId, int redactionCount) {
        return new ReportHash(
                inviteId.getLeadingWord(),
                currentId == null ? 0 : ((int) currentId.getLeadingWord() + redactionCount) << 1 | 1);
    }

    static ReportHash read(ByteReader in) {
        return new ReportHash(in.readLong(), in.readInt());
    }

    ByteWriter write(ByteWriter out) {
        return out.writeLong(invitePrefix).writeInt(contentHash);
    }

    /** The digest of a set of reports is the sum of their terms. */
    long getDigestTerm() {
        return invitePrefix ^ contentHash;
    }
}

package org.dunmore.weft.federation.invite;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The reports that the sender of a pull holds from its receiver.
 *
 * @param acceptsEnds whether the sender has space for the reports of ended invites that it lacks
 */
record InviteRequest(List<Entry> entries, boolean acceptsEnds) {
    /** More than the quota of one source can hold. */
    static final int MAX_ENTRIES = 16_384;

    /** {@code opposingVersion} is that of a report that contradicts this one and decides over it, or 0. */
    record Entry(ReportHash hash, int version, int opposingVersion, boolean hasAccount) {}

    static InviteRequest read(ByteReader reader) {
        return new InviteRequest(
                reader.readList(
                        MAX_ENTRIES,
                        "report count",
                        in -> new Entry(ReportHash.read(in), in.readVarint(), in.readVarint(), in.readBoolean())),
                reader.readBoolean());
    }

    byte[] encode() {
        return new ByteWriter()
                .writeList(
                        entries,
                        (entry, out) -> entry.hash
                                .write(out)
                                .writeVarint(entry.version)
                                .writeVarint(entry.opposingVersion)
                                .writeBoolean(entry.hasAccount))
                .writeBoolean(acceptsEnds)
                .toByteArray();
    }
}

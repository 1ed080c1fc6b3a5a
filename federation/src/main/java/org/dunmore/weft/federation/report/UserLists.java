package org.dunmore.weft.federation.report;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.wire.Report;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bodies of user reports. A hash assigns each user to a part, so that a change replaces one small report. */
final class UserLists {
    private static final int MAX_MEAN_USERS_PER_PART = 64;
    private static final int MAX_USERS_PER_PART = 160;
    private static final int MAX_TEXT_BYTES = Report.MAX_BODY_BYTES - 16;
    private static final Compression COMPRESSION = new Compression(9, 64);
    private static final Logger LOG = LoggerFactory.getLogger(UserLists.class);

    private UserLists() {}

    /** Returns the parts of {@code users}, each sorted. Their number is 0 or a power of two. */
    static List<List<ListedUser>> splitUsers(List<ListedUser> users) {
        int partCount = Math.min(
                Report.Kind.USERS.getMaxPartCount(),
                users.isEmpty()
                        ? 0
                        : Integer.highestOneBit(2 * Math.ceilDiv(users.size(), MAX_MEAN_USERS_PER_PART) - 1));
        List<List<ListedUser>> parts = Stream.<List<ListedUser>>generate(ArrayList::new)
                .limit(partCount)
                .toList();
        users.forEach(user -> parts.get(HashCommon.murmurHash3(user.localpart().hashCode()) & (partCount - 1))
                .add(user));
        parts.forEach(part -> part.sort(Comparator.comparing(ListedUser::localpart)));
        return parts;
    }

    static byte[] encodeBody(List<ListedUser> users) {
        ByteWriter text = new ByteWriter();
        int userCount = 0;
        for (ListedUser user : users) {
            byte[] entry = new ByteWriter()
                    .writeString(user.localpart())
                    .writeString(user.displayName())
                    .toByteArray();
            if (userCount == MAX_USERS_PER_PART || text.size() + entry.length > MAX_TEXT_BYTES) {
                LOG.warn(
                        "a part of the user list exceeds {} users or {} bytes; other servers will not find {} users",
                        MAX_USERS_PER_PART,
                        MAX_TEXT_BYTES,
                        users.size() - userCount);
                break;
            }
            text.writeBytes(entry);
            userCount++;
        }
        ByteWriter body = new ByteWriter();
        COMPRESSION.writeBlock(text.getBuffer(), 0, text.size(), body);
        return body.toByteArray();
    }

    /** Returns no user if {@code body} is malformed, for which only its origin is at fault. */
    static List<ListedUser> decodeBody(byte[] body) {
        List<ListedUser> users = new ArrayList<>();
        try {
            ByteReader text = Compression.openBlock(new ByteReader(body), MAX_TEXT_BYTES);
            while (text.getRemaining() > 0 && users.size() < MAX_USERS_PER_PART) {
                users.add(new ListedUser(
                        text.readString(Identifiers.MAX_BYTES, "localpart"),
                        text.readString(ListedUser.MAX_DISPLAY_NAME_BYTES, "display name")));
            }
            return users;
        } catch (MalformedDataException _) {
            return List.of();
        }
    }
}

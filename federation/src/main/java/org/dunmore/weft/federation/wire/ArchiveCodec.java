package org.dunmore.weft.federation.wire;

import java.util.function.IntFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.HistoryChunk;

/** The encodings of {@link Message.Archive}. */
@SuppressWarnings("EnumOrdinal")
final class ArchiveCodec {
    private static final int STORE_CHUNK = 220;
    private static final int FETCH_CHUNK = 221;
    private static final int CHECK_CHUNKS = 222;
    private static final int FETCH_CONTENTS = 223;
    private static final int RESULT = 224;

    private ArchiveCodec() {}

    static void encode(Message.Archive message, ByteWriter out) {
        IntFunction<ByteWriter> header = type -> out.writeByte(type).writeVarint(message.requestId());
        switch (message.body()) {
            case ArchiveMessage.StoreChunk m ->
                header.apply(STORE_CHUNK).writeBytes(m.name()).writeSizedBytes(m.ciphertext());
            case ArchiveMessage.FetchChunk m -> header.apply(FETCH_CHUNK).writeBytes(m.name());
            case ArchiveMessage.CheckChunks m ->
                header.apply(CHECK_CHUNKS).writeList(m.names(), (name, _) -> out.writeBytes(name));
            case ArchiveMessage.FetchContents m -> {
                m.roomId().write(header.apply(FETCH_CONTENTS));
                out.writeList(m.eventIds(), EventId::write);
            }
            case ArchiveMessage.Result m ->
                header.apply(RESULT).writeByte(m.outcome().ordinal()).writeSizedBytes(m.payload());
        }
    }

    static Message.Archive decode(int type, ByteReader in) {
        return new Message.Archive(in.readVarint(), readBody(type, in));
    }

    private static ArchiveMessage readBody(int type, ByteReader in) {
        return switch (type) {
            case STORE_CHUNK ->
                new ArchiveMessage.StoreChunk(
                        in.readBytes(Sha256.BYTES), in.readSizedBytes(HistoryChunk.MAX_BYTES, "chunk length"));
            case FETCH_CHUNK -> new ArchiveMessage.FetchChunk(in.readBytes(Sha256.BYTES));
            case CHECK_CHUNKS ->
                new ArchiveMessage.CheckChunks(
                        in.readList(ArchiveMessage.MAX_LIST_LENGTH, "name count", _ -> in.readBytes(Sha256.BYTES)));
            case FETCH_CONTENTS ->
                new ArchiveMessage.FetchContents(
                        RoomId.read(in), in.readList(ArchiveMessage.MAX_LIST_LENGTH, "ID count", EventId::read));
            default ->
                new ArchiveMessage.Result(
                        ArchiveMessage.Outcome.values()[
                                Math.min(in.readByte(), ArchiveMessage.Outcome.UNAVAILABLE.ordinal())],
                        in.readSizedBytes(HistoryChunk.MAX_BYTES, "payload length"));
        };
    }
}

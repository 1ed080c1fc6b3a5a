package org.dunmore.weft.federation.compression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/**
 * One end's coder of the batches of a connection (docs/spec/protocol.md#batches). The dictionary is the recent batches of both
 * directions, so an ID or key that either end has named costs about three bytes.
 */
public final class BatchCodec {
    public static final String FEATURE = "batches";

    static final int TYPE = 156;
    static final int MAX_CONTENT_BYTES = 128 << 10;

    /** The limit on the sent content that is retained because the peer has not acknowledged it. */
    static final int MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

    // A batch is padded to these ratios, so that it fills the receiver's queue no faster than the shortest frames do.
    private static final int MAX_EXPANSION = 16;
    private static final int MIN_BYTES_PER_MESSAGE = 4;

    /** The start of every dictionary, which shortens {@code Hello}. It is part of the wire format. */
    private static final byte[] FEATURE_NAMES = new ByteWriter()
            .writeList(List.of("""
                            ranked-rooms org.dunmore.weft.2 media server-log batches short-ids media-paths proof-lists \
                            invite-redactions room-digests pulls invite-reports proof-notices grants ranges mailbox receipts\
                            """.split(" ", -1)), (name, out) -> out.writeString(name))
            .toByteArray();

    /** No state outlasts a call, so all connections share zlib's 300 kB. */
    private static final ThreadLocal<Workspace> WORKSPACE = ThreadLocal.withInitial(Workspace::new);

    private static final class Workspace {
        final Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
        final Inflater inflater = new Inflater(true);
        final ByteWriter dictionary = new ByteWriter();

        /** Also holds the longest content after DEFLATE has failed to shorten it. */
        final byte[] output = new byte[MAX_CONTENT_BYTES + 1024];

        void resetDictionary() {
            dictionary.clear();
            dictionary.writeBytes(FEATURE_NAMES);
        }
    }

    private final History sent = new History();
    private final History received = new History();

    /** The position in {@link #sent} that the peer has acknowledged. */
    private long acknowledgedPosition;

    /** The position in {@link #received} that this end has acknowledged. */
    private long reportedPosition;

    static boolean isBatch(byte[] frame) {
        return frame.length > 0 && Byte.toUnsignedInt(frame[0]) == TYPE;
    }

    /** Returns false while the peer's acknowledgements lag by {@link #MAX_UNACKNOWLEDGED_BYTES}. */
    boolean canEncode() {
        return sent.getEndPosition() - acknowledgedPosition < MAX_UNACKNOWLEDGED_BYTES;
    }

    /** Returns whether the peer retains a whole window of content that a batch of this end would release. */
    boolean isAcknowledgementDue() {
        return received.getEndPosition() - reportedPosition >= History.WINDOW_BYTES;
    }

    /** Returns the batch of {@code frames}, which with their lengths must fit {@link #MAX_CONTENT_BYTES}. */
    byte[] encodeBatch(List<byte[]> frames) {
        ByteWriter contentWriter = new ByteWriter();
        frames.forEach(contentWriter::writeSizedBytes);
        byte[] content = contentWriter.toByteArray();

        Workspace workspace = WORKSPACE.get();
        ByteWriter dictionary = workspace.dictionary;
        workspace.resetDictionary();
        received.writeWindow(received.getEndPosition(), dictionary);
        sent.writeWindow(sent.getEndPosition(), dictionary);
        Deflater deflater = workspace.deflater;
        deflater.reset();
        deflater.setDictionary(dictionary.getBuffer(), 0, dictionary.size());
        deflater.setInput(content);
        deflater.finish();
        ByteWriter batch = new ByteWriter()
                .writeByte(TYPE)
                .writeVarint(received.getEndPosition() - reportedPosition)
                .writeBytes(workspace.output, 0, deflater.deflate(workspace.output));

        reportedPosition = received.getEndPosition();
        sent.appendBytes(content);
        return Arrays.copyOf(batch.toByteArray(), Math.max(batch.size(), getMinLength(content.length, frames.size())));
    }

    /** Returns the frames of {@code batch}. After a {@link MalformedDataException} the connection must close. */
    List<byte[]> decodeBatch(byte[] batch) {
        ByteReader in = new ByteReader(batch, 1, batch.length);
        acknowledgedPosition +=
                in.readVarint((int) (sent.getEndPosition() - acknowledgedPosition), "acknowledged length");
        Workspace workspace = WORKSPACE.get();
        workspace.resetDictionary();
        sent.advanceWindow(acknowledgedPosition, workspace.dictionary);
        received.advanceWindow(received.getEndPosition(), workspace.dictionary);
        byte[] content = inflateContent(in, workspace);

        List<byte[]> frames = new ArrayList<>();
        ByteReader contentReader = new ByteReader(content);
        do {
            frames.add(contentReader.readSizedBytes(MAX_CONTENT_BYTES, "message length"));
            if (batch.length < getMinLength(content.length, frames.size())) {
                throw new MalformedDataException("batch of " + batch.length + " bytes has too many messages");
            }
        } while (contentReader.getRemaining() > 0);
        received.appendBytes(content);
        return frames;
    }

    private static byte[] inflateContent(ByteReader in, Workspace workspace) {
        int maxLength = Math.min(MAX_CONTENT_BYTES, MAX_EXPANSION * in.getBuffer().length);
        Inflater inflater = workspace.inflater;
        inflater.reset();
        inflater.setDictionary(workspace.dictionary.getBuffer(), 0, workspace.dictionary.size());
        inflater.setInput(in.getBuffer(), in.getOffset(), in.getRemaining());
        try {
            int length = inflater.inflate(workspace.output, 0, maxLength + 1);
            if (length > maxLength || !inflater.finished()) {
                throw new MalformedDataException("batch content is truncated or exceeds " + maxLength + " bytes");
            }
            return Arrays.copyOf(workspace.output, length);
        } catch (DataFormatException e) {
            throw new MalformedDataException("batch is not a DEFLATE stream: " + e.getMessage());
        }
    }

    private static int getMinLength(int contentLength, int messageCount) {
        return Math.max(Math.ceilDiv(contentLength, MAX_EXPANSION), MIN_BYTES_PER_MESSAGE * messageCount);
    }
}

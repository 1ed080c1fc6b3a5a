package org.dunmore.weft.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.server.storage.Writeback;
import org.jspecify.annotations.Nullable;

/**
 * An open file of the media directory. A complete one holds the content, the manifest, and the manifest's length in 4 bytes.
 * Since data format 6, an upload continues with its uploader's ID and the negated length of that in 4 bytes.
 */
final class MediaFile implements AutoCloseable {
    private static final int MAX_UPLOADER_BYTES = 255;

    private final Path path;
    private final FileChannel channel;

    private MediaFile(Path path, StandardOpenOption... options) throws IOException {
        this.path = path;
        channel = FileChannel.open(path, options);
    }

    static MediaFile openForReading(Path path) throws IOException {
        return new MediaFile(path, StandardOpenOption.READ);
    }

    static MediaFile openForWriting(Path path) throws IOException {
        return new MediaFile(path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE);
    }

    int getLength() throws IOException {
        return Math.toIntExact(channel.size());
    }

    /** Returns the length of a complete file's content. */
    int readContentLength() throws IOException {
        int manifestEnd = readManifestEnd();
        int manifestLength = ByteReader.getInt(readBytes(manifestEnd, Integer.BYTES), 0);
        requireRule(
                manifestLength > 0 && manifestLength <= MediaMessage.Reply.MAX_BYTES,
                "the manifest's length is invalid");
        return manifestEnd - manifestLength;
    }

    /** Throws {@link MalformedDataException} if the manifest does not match {@code id} or the file's length. */
    MediaManifest readManifest(MediaId id) throws IOException {
        int contentLength = readContentLength();
        MediaManifest manifest = MediaManifest.decode(readBytes(contentLength, readManifestEnd() - contentLength), id);
        requireRule(manifest.length() == contentLength, "the content's length does not match the manifest");
        return manifest;
    }

    /** Returns the user ID that a complete file names as its uploader, or null. */
    @Nullable
    String readUploader() throws IOException {
        int startOffset = readManifestEnd() + Integer.BYTES;
        return startOffset == getLength()
                ? null
                : new String(readBytes(startOffset, getLength() - Integer.BYTES - startOffset), UTF_8);
    }

    private int readManifestEnd() throws IOException {
        int lastOffset = getLength() - Integer.BYTES;
        int lastValue = ByteReader.getInt(readBytes(lastOffset, Integer.BYTES), 0);
        requireRule(lastValue >= -MAX_UPLOADER_BYTES, "the length of the uploader's ID is invalid");
        return lastValue < 0 ? lastOffset + lastValue - Integer.BYTES : lastOffset;
    }

    byte[] readBytes(int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            requireRule(
                    offset >= 0 && channel.read(buffer, (long) offset + buffer.position()) >= 0,
                    "the file is truncated");
        }
        return buffer.array();
    }

    /** Returns whether the block that contains {@code offset} has the hash in {@code manifest}. */
    boolean isBlockValid(MediaManifest manifest, int offset) throws IOException {
        int startOffset = offset - offset % MediaManifest.BLOCK_BYTES;
        return manifest.matchesBlock(startOffset, readBytes(startOffset, manifest.getBlockEnd(offset) - startOffset));
    }

    /** Returns the length of the content before the first complete block with a wrong hash. */
    int findValidLength(MediaManifest manifest) throws IOException {
        int length = Math.min(getLength(), manifest.length());
        for (int offset = 0;
                offset < length && manifest.getBlockEnd(offset) <= length;
                offset += MediaManifest.BLOCK_BYTES) {
            if (!isBlockValid(manifest, offset)) {
                return offset;
            }
        }
        return length;
    }

    /** Waits for the device after each {@link Writeback} slice that it completes. */
    void appendBytes(byte[] bytes) throws IOException {
        long startOffset = channel.size();
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            channel.write(buffer, startOffset + buffer.position());
        }
        long endIndex = (startOffset + bytes.length) / Writeback.SLICE_BYTES;
        for (long index = startOffset / Writeback.SLICE_BYTES; index < endIndex; index++) {
            Writeback.writeSlice(path, index);
        }
    }

    void truncateFile(int length) throws IOException {
        channel.truncate(length);
    }

    /** Appends {@code manifest} and any {@code uploader} to the content, and durably renames the file to {@code target}. */
    void completeFile(MediaManifest manifest, @Nullable String uploader, Path target) throws IOException {
        byte[] encoded = manifest.encode();
        ByteWriter trailer = new ByteWriter().writeBytes(encoded).writeInt(encoded.length);
        if (uploader != null) {
            byte[] userId = uploader.getBytes(UTF_8);
            trailer.writeBytes(userId).writeInt(-userId.length);
        }
        appendBytes(trailer.toByteArray());
        channel.force(true);
        MediaDirectory.moveFile(path, target);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

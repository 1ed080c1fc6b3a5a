package org.dunmore.weft.core.event;

import static org.dunmore.weft.core.codec.ByteSearch.findByte;

import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventBody} as packs and rows hold it, which an import or a pack's builder passes on without a copy.
 *
 * @param buffer holds the content's text, which is what {@code form} leaves, among that of other events
 */
public record PackedBody(
        Sender sender,
        String type,
        @Nullable String stateKey,
        ContentForm form,
        byte[] buffer,
        int textOffset,
        int textLength,
        @Nullable Erasure erasure) {
    /** Returns whether the content contains {@code mxc:}. The text of a plain form can span further properties. */
    public boolean mayHaveMediaUri() {
        int endOffset = textOffset + textLength - 2;
        for (int i = findByte(buffer, 'x', textOffset + 1, endOffset);
                i < endOffset;
                i = findByte(buffer, 'x', i + 1, endOffset)) {
            if (buffer[i - 1] == 'm' && buffer[i + 1] == 'c' && buffer[i + 2] == ':') {
                return true;
            }
        }
        return false;
    }

    public static PackedBody fromBody(EventBody body) {
        byte[] content = body.content();
        ContentForm form = ContentForm.findShortest(content);
        int textLength = content.length - form.prefix.length - form.suffix.length;
        return new PackedBody(
                new Sender(body.sender()),
                body.type(),
                body.stateKey(),
                form,
                content,
                form.prefix.length,
                textLength,
                body.erasure());
    }

    public EventBody toBody() {
        ByteWriter content = new ByteWriter(getContentLength());
        writeContent(content);
        return new EventBody(sender.userId(), type, stateKey, content.getBuffer(), erasure);
    }

    public boolean isMerge() {
        return sender.userId().isEmpty();
    }

    public boolean isState() {
        return stateKey != null;
    }

    /** Returns whether the type is {@link EventTypes#MESSAGE}, which packs and rows leave out. */
    public boolean hasDefaultType() {
        return type.equals(EventTypes.MESSAGE);
    }

    public int getContentLength() {
        return form.prefix.length + textLength + form.suffix.length;
    }

    public void writeText(ByteWriter writer) {
        writer.writeBytes(buffer, textOffset, textLength);
    }

    void writeContent(ByteWriter writer) {
        writeText(writer.writeBytes(form.prefix));
        writer.writeBytes(form.suffix);
    }
}

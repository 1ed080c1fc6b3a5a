package org.dunmore.weft.core.graph;

import static org.dunmore.weft.core.codec.ByteSearch.findByte;

import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.PackedBody;

/** Recognizes content without a nested object, which has no relation. A row records that, so indexes skip its text. */
final class FlatContent {
    private FlatContent() {}

    /** Returns true only if the content of {@code body} is not erased and has no nested object. */
    static boolean isFlat(PackedBody body) {
        int endOffset = body.textOffset() + body.textLength();
        // The text of a plain form starts inside a string, which only a quotation mark can end.
        int startOffset = body.form() == ContentForm.VERBATIM
                ? body.textOffset() + 1
                : findByte(body.buffer(), '"', body.textOffset(), endOffset);
        return findByte(body.buffer(), '{', startOffset, endOffset) >= endOffset && body.erasure() == null;
    }
}

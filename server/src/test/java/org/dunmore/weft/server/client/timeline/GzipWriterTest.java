package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class GzipWriterTest {
    @Test
    void joinsPartsIntoOneMemberWithAValidChecksum() throws IOException {
        Random random = new Random(1);
        GzipWriter gzip = new GzipWriter();
        ByteWriter expected = new ByteWriter();
        for (int length : new int[] {0, 1, 127, 128, 0, 32_768, 200_001, 5}) {
            byte[] input = new byte[length];
            random.nextBytes(input);
            DeflatedPart part = DeflatedPart.deflateInput(new ByteWriter().writeBytes(input));
            assertThat(part.inflateInput()).isEqualTo(input);
            gzip.writePart(part);
            expected.writeBytes(input);
        }
        gzip.writeTrailer();
        try (GZIPInputStream stream = new GZIPInputStream(new ByteArrayInputStream(gzip.takeOutput()))) {
            assertThat(stream.readAllBytes()).isEqualTo(expected.toByteArray());
        }
    }
}

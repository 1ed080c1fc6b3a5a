package org.dunmore.weft.server.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.awt.Color;
import java.awt.Rectangle;
import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.awt.image.DataBuffer;
import java.awt.image.IndexColorModel;
import java.awt.image.Raster;
import java.awt.image.WritableRaster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import javax.imageio.IIOImage;
import javax.imageio.ImageIO;
import javax.imageio.ImageTypeSpecifier;
import javax.imageio.ImageWriter;
import javax.imageio.stream.MemoryCacheImageOutputStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.http.MatrixException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ThumbnailRendererTest {
    @TempDir
    Path directory;

    @Test
    void thumbnailsKeepTheAspectRatioAndAreNeverEnlarged() throws IOException {
        for (String format : List.of("jpeg", "png", "gif")) {
            byte[] image = encodeImage(format, 700, 350);
            assertThat(renderImage(image, ThumbnailSize.SCALE_320).getData().getBounds())
                    .isEqualTo(new Rectangle(320, 160));
            assertThat(renderImage(image, ThumbnailSize.CROP_32).getData().getBounds())
                    .isEqualTo(new Rectangle(32, 32));
            assertThat(renderImage(image, ThumbnailSize.SCALE_800).getData().getBounds())
                    .isEqualTo(new Rectangle(700, 350));
        }
    }

    @Test
    void grayWithAlphaKeepsItsLevel() throws IOException {
        for (int bitCount : List.of(8, 16)) {
            BufferedImage image = ImageTypeSpecifier.createGrayscale(
                            bitCount, bitCount == 8 ? DataBuffer.TYPE_BYTE : DataBuffer.TYPE_USHORT, false, false)
                    .createBufferedImage(1, 1);
            int scale = ((1 << bitCount) - 1) / 255;
            image.getRaster().setPixel(0, 0, new int[] {0x40 * scale, 0xFF * scale});
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ImageIO.write(image, "png", bytes);
            assertThat(renderImage(bytes.toByteArray(), ThumbnailSize.CROP_32).getRGB(0, 0))
                    .isEqualTo(0xFF404040);
        }
    }

    @Test
    void cmykKeepsItsColor() throws IOException {
        WritableRaster raster = Raster.createInterleavedRaster(DataBuffer.TYPE_BYTE, 1, 1, 4, null);
        // The color is #c01f1f. A JPEG file stores inverted samples.
        raster.setPixel(0, 0, new int[] {255, 41, 41, 192});
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ImageWriter writer = ImageIO.getImageWritersByFormatName("jpeg").next();
        try (MemoryCacheImageOutputStream output = new MemoryCacheImageOutputStream(bytes)) {
            writer.setOutput(output);
            writer.write(new IIOImage(raster, null, null));
        }
        Color color = new Color(
                renderImage(bytes.toByteArray(), ThumbnailSize.CROP_32).getRGB(0, 0));
        assertThat(color.getRed()).isBetween(0xB8, 0xC8);
        assertThat(color.getGreen()).isBetween(0x17, 0x27);
    }

    @Test
    void exifOrientationIsApplied() throws IOException {
        byte[] image = encodeImage("jpeg", 80, 40);
        byte[] exif = HexFormat.of().parseHex("ffd8ffe1001e4578696600004d4d002a000000080001011200030000000100060000");
        BufferedImage thumbnail = renderImage(
                new ByteWriter()
                        .writeBytes(exif)
                        .writeBytes(image, 2, image.length - 2)
                        .toByteArray(),
                ThumbnailSize.SCALE_320);
        assertThat(thumbnail.getData().getBounds()).isEqualTo(new Rectangle(40, 80));
        assertThat(thumbnail.getRGB(36, 3) & 0xFF)
                .as("the white corner, turned clockwise")
                .isGreaterThan(200);
    }

    @Test
    void exifOrientationOfAPngFileIsApplied() throws IOException {
        byte[] image = encodeImage("png", 80, 40);
        int headerBytes = 33;
        byte[] exifChunk =
                HexFormat.of().parseHex("00000016655849664d4d002a00000008000101120003000000010006000000000000");
        BufferedImage thumbnail = renderImage(
                new ByteWriter()
                        .writeBytes(image, 0, headerBytes)
                        .writeBytes(exifChunk)
                        .writeBytes(image, headerBytes, image.length - headerBytes)
                        .toByteArray(),
                ThumbnailSize.SCALE_320);
        assertThat(thumbnail.getData().getBounds()).isEqualTo(new Rectangle(40, 80));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0000", "20", "ffff", "ff00", "41ff00c0"})
    void paddingBetweenJpegSegmentsIsSkipped(String paddingHex) throws IOException {
        byte[] image = encodeImage("jpeg", 80, 40);
        int secondSegmentOffset = 4 + ByteBuffer.wrap(image).getShort(4);
        byte[] paddedImage = new ByteWriter()
                .writeBytes(image, 0, secondSegmentOffset)
                .writeBytes(HexFormat.of().parseHex(paddingHex))
                .writeBytes(image, secondSegmentOffset, image.length - secondSegmentOffset)
                .toByteArray();
        assertThat(ImageIO.read(new ByteArrayInputStream(paddedImage)).getWidth())
                .isEqualTo(80);

        assertThat(renderImage(paddedImage, ThumbnailSize.SCALE_320).getData().getBounds())
                .isEqualTo(new Rectangle(80, 40));
    }

    @Test
    void imagesThatExpandEnormouslyAreRefusedByTheirHeader() throws IOException {
        byte[] png = encodeImage("png", 16, 16);
        ByteBuffer.wrap(png).putInt(16, 15_000).putInt(20, 15_000);
        byte[] progressiveJpeg = encodeImage("jpeg", 16, 16);
        int frameOffset = HexFormat.of().formatHex(progressiveJpeg).indexOf("ffc00011") / 2;
        ByteBuffer.wrap(progressiveJpeg).put(frameOffset + 1, (byte) 0xC2).putInt(frameOffset + 5, 4000 << 16 | 4000);
        for (byte[] image : List.of(png, progressiveJpeg)) {
            assertThatThrownBy(() -> renderImage(image, ThumbnailSize.CROP_96))
                    .isInstanceOf(MatrixException.class)
                    .hasMessageContaining("the limits for a thumbnail");
        }
    }

    @Test
    void imageOfManyEmptyChunksIsRefused() throws IOException {
        ByteArrayOutputStream png = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(1, 1, BufferedImage.TYPE_BYTE_INDEXED), "png", png);
        ByteWriter image = new ByteWriter()
                .writeBytes(png.toByteArray(), 0, 33)
                .writeAscii("\0\0\0\0abCd\0\0\0\0".repeat(100_000));
        assertThatThrownBy(() -> renderImage(image.toByteArray(), ThumbnailSize.CROP_96))
                .hasMessageContaining("too many small segments");
    }

    @ParameterizedTest
    @CsvSource({"sPLT,false", "sPLT,true", "tEXt,false", "iCCP,false", "abCd,true"})
    void metadataOfAPaletteImageTakesNoMemory(String chunkType, boolean followsPixels) throws IOException {
        BufferedImage source = new BufferedImage(
                1, 1, BufferedImage.TYPE_BYTE_INDEXED, new IndexColorModel(8, 1, new byte[] {10, 20, 30, 40}, 0, true));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ImageIO.write(source, "png", output);
        byte[] png = output.toByteArray();
        int chunkOffset = followsPixels ? png.length - 12 : 33;
        byte[] content = new byte[8 << 20];
        content[0] = 'a';
        Path path = Files.write(
                directory.resolve("large"),
                new ByteWriter()
                        .writeBytes(png, 0, chunkOffset)
                        .writeInt(content.length)
                        .writeAscii(chunkType)
                        .writeBytes(content)
                        .writeInt(0)
                        .writeBytes(png, chunkOffset, png.length - chunkOffset)
                        .toByteArray());
        int expectedPixel = renderImage(png, ThumbnailSize.CROP_32).getRGB(0, 0);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        byte[] thumbnail = ThumbnailRenderer.renderThumbnail(path, ThumbnailSize.CROP_32);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(2 << 20);
        assertThat(ImageIO.read(new ByteArrayInputStream(thumbnail)).getRGB(0, 0))
                .isEqualTo(expectedPixel);
        assertThat(expectedPixel >>> 24).as("the alpha of the tRNS chunk").isEqualTo(40);
    }

    @Test
    void pixelsInSeveralChunksAreDecoded() throws IOException {
        BufferedImage source = new BufferedImage(320, 240, BufferedImage.TYPE_INT_ARGB);
        int[] pixels =
                new Random(1).ints(320 * 240).map(pixel -> pixel | 0xFF000000).toArray();
        source.setRGB(0, 0, 320, 240, pixels, 0, 320);
        ByteArrayOutputStream png = new ByteArrayOutputStream();
        ImageIO.write(source, "png", png);

        assertThat(png.toString(ISO_8859_1).split("IDAT", -1)).hasSizeGreaterThan(3);
        assertThat(renderImage(png.toByteArray(), ThumbnailSize.SCALE_320).getRGB(0, 0, 320, 240, null, 0, 320))
                .isEqualTo(pixels);
    }

    @Test
    void noColorProfileReachesTheDecoder() throws IOException {
        byte[] gray = encodeGrayJpeg();
        byte[] profile = ICC_Profile.getInstance(ColorSpace.CS_LINEAR_RGB).getData();
        int grayPixel = renderImage(gray, ThumbnailSize.CROP_96).getRGB(0, 0);

        assertThat(renderImage(addColorProfile(gray, profile), ThumbnailSize.CROP_96)
                        .getRGB(0, 0))
                .isEqualTo(grayPixel);
        assertThat(renderImage(addColorProfile(gray, Arrays.copyOf(profile, 60_000)), ThumbnailSize.CROP_96)
                        .getRGB(0, 0))
                .isEqualTo(grayPixel);
    }

    @Test
    void onlyCpuTimeCountsTowardTheTimeout() throws IOException, InterruptedException {
        Path path = Files.write(directory.resolve("image"), new byte[] {7});
        Duration timeout = Duration.ofMillis(200);
        try (ThumbnailRenderer.TimedInput input = new ThumbnailRenderer.TimedInput(path, timeout)) {
            Thread.sleep(timeout.multipliedBy(2));
            assertThat(input.read()).isEqualTo(7);

            long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + timeout.toNanos();
            while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() <= endNanos) {
                Thread.onSpinWait();
            }
            assertThatThrownBy(input::read).hasMessageContaining("of CPU time");
        }
    }

    @Test
    void mutatedImagesAreRenderedOrRefused() throws IOException {
        Random random = new Random(1);
        for (String format : List.of("jpeg", "png", "gif")) {
            byte[] original = encodeImage(format, 16, 16);
            for (int index = 0; index < 200; index++) {
                byte[] image = original.clone();
                image[random.nextInt(image.length)] = (byte) random.nextInt();
                try {
                    assertThat(renderImage(image, ThumbnailSize.SCALE_96).getWidth())
                            .isBetween(1, 96);
                } catch (MatrixException refusal) {
                    assertThat(refusal.toResponse().status()).isIn(400, 413);
                }
            }
        }
    }

    private BufferedImage renderImage(byte[] image, ThumbnailSize size) throws IOException {
        return ImageIO.read(new ByteArrayInputStream(
                ThumbnailRenderer.renderThumbnail(Files.write(directory.resolve("image"), image), size)));
    }

    private static byte[] addColorProfile(byte[] jpeg, byte[] profile) {
        String prefix = "ICC_PROFILE\0\1\1";
        return new ByteWriter()
                .writeBytes(jpeg, 0, 2)
                .writeInt(0xFFE20000 | (2 + prefix.length() + profile.length))
                .writeAscii(prefix)
                .writeBytes(profile)
                .writeBytes(jpeg, 2, jpeg.length - 2)
                .toByteArray();
    }

    private static byte[] encodeGrayJpeg() throws IOException {
        BufferedImage image = new BufferedImage(1, 1, BufferedImage.TYPE_INT_RGB);
        image.setRGB(0, 0, 0x404040);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ImageIO.write(image, "jpeg", bytes);
        return bytes.toByteArray();
    }

    /** Returns a black image with a white square at the top left. */
    private static byte[] encodeImage(String format, int width, int height) throws IOException {
        BufferedImage image = new BufferedImage(width, height, BufferedImage.TYPE_INT_RGB);
        image.createGraphics().fillRect(0, 0, 8, 8);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ImageIO.write(image, format, bytes);
        return bytes.toByteArray();
    }
}

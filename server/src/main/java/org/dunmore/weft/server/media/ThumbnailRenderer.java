package org.dunmore.weft.server.media;

import java.awt.Color;
import java.awt.Graphics2D;
import java.awt.Rectangle;
import java.awt.RenderingHints;
import java.awt.color.ColorSpace;
import java.awt.color.ICC_ColorSpace;
import java.awt.geom.AffineTransform;
import java.awt.image.BufferedImage;
import java.awt.image.ColorModel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import javax.imageio.ImageIO;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.stream.FileImageInputStream;
import javax.imageio.stream.ImageInputStream;
import javax.imageio.stream.MemoryCacheImageOutputStream;
import org.dunmore.weft.server.http.MatrixException;

/**
 * Makes a thumbnail of an untrusted JPEG, PNG or GIF file in bounded memory and time. The header is checked first, and
 * the decoder then keeps only every nth pixel.
 */
final class ThumbnailRenderer {
    private static final int MAX_FILE_BYTES = 24 << 20;
    private static final int MAX_SIDE_PIXELS = 16_384;
    private static final int MAX_PIXEL_COUNT = 52_000_000;

    /** The decoder of a progressive JPEG file takes 3 to 8 bytes of native memory for each pixel. */
    private static final int MAX_PROGRESSIVE_PIXEL_COUNT = 5_000_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static {
        // Otherwise a DISPLAY variable in the environment makes Java 2D connect to an X server.
        System.setProperty("java.awt.headless", "true");
    }

    private ThumbnailRenderer() {}

    /** Returns a PNG image if the source has transparency, and otherwise a JPEG image. Throws {@link MatrixException}. */
    static byte[] renderThumbnail(Path path, ThumbnailSize size) throws IOException {
        BufferedImage thumbnail;
        try (TimedInput input = new TimedInput(path, TIMEOUT)) {
            String format = detectFormat(input);
            if (input.length() > MAX_FILE_BYTES) {
                throw MatrixException.createTooLargeError("the image has " + input.length()
                        + " bytes; the limit for a thumbnail is " + MAX_FILE_BYTES + " bytes");
            }
            ImageReader reader = ImageIO.getImageReadersByFormatName(format).next();
            try {
                JpegHeader header = switch (format) {
                    case "jpeg" -> JpegHeader.read(input);
                    case "png" -> PngChunks.readHeader(input);
                    default -> JpegHeader.DEFAULT;
                };
                reader.setInput(new FileRangeInput(input, header.decodedRanges()), true, true);
                requireDecodableSize(reader.getWidth(0), reader.getHeight(0), header);
                thumbnail = decodeImage(reader, header.orientation(), size);
            } catch (IOException | RuntimeException e) {
                input.checkLimits();
                throw e instanceof MatrixException refusal
                        ? refusal
                        : new MatrixException(400, "M_UNKNOWN", "the file is not a valid " + format + " image");
            } finally {
                reader.dispose();
            }
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (MemoryCacheImageOutputStream output = new MemoryCacheImageOutputStream(bytes)) {
            ImageIO.write(thumbnail, thumbnail.getColorModel().hasAlpha() ? "png" : "jpeg", output);
        }
        return bytes.toByteArray();
    }

    /** Returns the content type of a result of {@link #renderThumbnail}. */
    static String getContentType(byte[] thumbnail) {
        return thumbnail[0] == (byte) 0xFF ? "image/jpeg" : "image/png";
    }

    private static String detectFormat(ImageInputStream input) throws IOException {
        return switch (input.readUnsignedShort()) {
            case 0xFFD8 -> "jpeg";
            case 0x8950 -> "png";
            case 0x4749 -> "gif";
            default -> throw new MatrixException(400, "M_UNKNOWN", "only JPEG, PNG and GIF files have thumbnails");
        };
    }

    private static void requireDecodableSize(int width, int height, JpegHeader header) {
        int maxPixelCount = header.hasSeveralScans() ? MAX_PROGRESSIVE_PIXEL_COUNT : MAX_PIXEL_COUNT;
        if (Math.max(width, height) > MAX_SIDE_PIXELS || (long) width * height > maxPixelCount) {
            throw MatrixException.createTooLargeError("the image has " + width + " x " + height
                    + " pixels; the limits for a thumbnail are " + maxPixelCount + " pixels, and " + MAX_SIDE_PIXELS
                    + " on a side");
        }
    }

    private static BufferedImage decodeImage(ImageReader reader, int orientation, ThumbnailSize size)
            throws IOException {
        Rectangle region = new Rectangle(reader.getWidth(0), reader.getHeight(0));
        if (size.crops) {
            int side = Math.min(region.width, region.height);
            region = new Rectangle((region.width - side) / 2, (region.height - side) / 2, side, side);
        }
        boolean transposed = orientation > 4;
        double reduction = Math.max(
                1,
                Math.max(
                        (double) region.width / (transposed ? size.height : size.width),
                        (double) region.height / (transposed ? size.width : size.height)));
        // At most 2 x 2 decoded pixels remain for each pixel of the thumbnail.
        int step = (int) Math.ceil(reduction / 2);
        ImageReadParam parameters = reader.getDefaultReadParam();
        parameters.setSourceRegion(region);
        parameters.setSourceSubsampling(step, step, 0, 0);
        return resampleImage(
                convertSamples(reader.read(0, parameters)),
                (int) Math.max(1, Math.round(region.width / reduction)),
                (int) Math.max(1, Math.round(region.height / reduction)),
                orientation);
    }

    /** Converts gray with alpha and CMYK to sRGB. Java 2D takes their samples for linear light, and would brighten them. */
    private static BufferedImage convertSamples(BufferedImage source) {
        ColorModel model = source.getColorModel();
        ColorSpace space = model.getColorSpace();
        boolean isGray = space.getType() == ColorSpace.TYPE_GRAY && model.hasAlpha();
        boolean isCmyk = space.getType() == ColorSpace.TYPE_CMYK && !(space instanceof ICC_ColorSpace);
        if (!isGray && !isCmyk) {
            return source;
        }
        BufferedImage target = new BufferedImage(
                source.getWidth(),
                source.getHeight(),
                isGray ? BufferedImage.TYPE_INT_ARGB : BufferedImage.TYPE_INT_RGB);
        float[] samples = new float[model.getNumComponents()];
        Object pixel = null;
        for (int y = 0; y < source.getHeight(); y++) {
            for (int x = 0; x < source.getWidth(); x++) {
                pixel = source.getRaster().getDataElements(x, y, pixel);
                model.getNormalizedComponents(pixel, samples, 0);
                float white = isGray ? 1 : 1 - samples[3];
                Color color = isGray
                        ? new Color(samples[0], samples[0], samples[0], samples[1])
                        : new Color((1 - samples[0]) * white, (1 - samples[1]) * white, (1 - samples[2]) * white);
                target.setRGB(x, y, color.getRGB());
            }
        }
        return target;
    }

    /** Scales {@code source} to {@code width} x {@code height}, and then applies the Exif {@code orientation}. */
    private static BufferedImage resampleImage(BufferedImage source, int width, int height, int orientation) {
        AffineTransform transform = switch (orientation) {
            case 2 -> new AffineTransform(-1, 0, 0, 1, width, 0);
            case 3 -> new AffineTransform(-1, 0, 0, -1, width, height);
            case 4 -> new AffineTransform(1, 0, 0, -1, 0, height);
            case 5 -> new AffineTransform(0, 1, 1, 0, 0, 0);
            case 6 -> new AffineTransform(0, 1, -1, 0, height, 0);
            case 7 -> new AffineTransform(0, -1, -1, 0, height, width);
            case 8 -> new AffineTransform(0, -1, 1, 0, 0, width);
            default -> new AffineTransform();
        };
        Rectangle bounds =
                transform.createTransformedShape(new Rectangle(width, height)).getBounds();
        transform.scale((double) width / source.getWidth(), (double) height / source.getHeight());
        BufferedImage target = new BufferedImage(
                bounds.width,
                bounds.height,
                source.getColorModel().hasAlpha() ? BufferedImage.TYPE_INT_ARGB : BufferedImage.TYPE_3BYTE_BGR);
        Graphics2D graphics = target.createGraphics();
        graphics.setRenderingHint(RenderingHints.KEY_INTERPOLATION, RenderingHints.VALUE_INTERPOLATION_BILINEAR);
        graphics.drawImage(source, transform, null);
        graphics.dispose();
        return target;
    }

    /**
     * Ends the decoding after a timeout in CPU time, which a pause or a busy host does not use up. Reads are short, because
     * a JPEG scan of a few bytes can cost a pass over the image.
     */
    static final class TimedInput extends FileImageInputStream {
        private static final int MAX_READ_BYTES = 256;

        /** A file may take this many reads, and one more for each {@link #BYTES_PER_READ}. */
        private static final int FREE_READ_COUNT = 50_000;

        private static final int BYTES_PER_READ = 64;

        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        private final Duration timeout;
        private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        private long readCount;

        TimedInput(Path path, Duration timeout) throws IOException {
            super(path.toFile());
            this.timeout = timeout;
        }

        @Override
        public int read() throws IOException {
            checkLimits();
            return super.read();
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            checkLimits();
            return super.read(buffer, offset, Math.min(length, MAX_READ_BYTES));
        }

        void checkLimits() {
            if (++readCount > FREE_READ_COUNT + streamPos / BYTES_PER_READ) {
                throw MatrixException.createTooLargeError("the image has too many small segments");
            }
            if (THREADS.getCurrentThreadCpuTime() - startCpuNanos > timeout.toNanos()) {
                throw MatrixException.createTooLargeError(
                        "decoding the image takes over " + timeout.toSeconds() + " s of CPU time");
            }
        }
    }
}

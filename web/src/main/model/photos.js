/** @typedef {{blob: Blob, width: number, height: number}} ScaledPhoto */

const PHOTO_SIDE_PIXELS = 1600;
/** Beyond this ratio of its sides, an image is a long screenshot or a panorama, and the limit applies to its shorter side. */
const MAX_PHOTO_ASPECT_RATIO = 2.5;
/** The largest canvas that all browsers support. */
const MAX_CANVAS_SIDE_PIXELS = 32_767;
const MAX_CANVAS_PIXEL_COUNT = 16_000_000;
const THUMBNAIL_SIDE_PIXELS = 320;
const JPEG_QUALITY = 0.75;

/** A conversion would lose the animation of a GIF file and the precision of a drawing. */
const PHOTO_TYPE = /^image\/(jpeg|png|webp|avif|hei[cf](-sequence)?|bmp|tiff|jxl)$/;
/** A browser gives no type to a format that its operating system does not know. */
const PHOTO_NAME = /\.(jpe?g|jfif|png|webp|avif|hei[cf]|hif|tiff?|jxl|dng|cr[23]|nef|arw|orf|raf|rw2)$/i;

/** The browser cannot decode a photo, so its metadata cannot be removed. */
export class PhotoFormatError extends Error {}

/**
 * Returns a smaller copy of a photo and its thumbnail, both without metadata such as the location. Returns null for
 * any other file.
 * @param {File} file
 */
export async function shrinkPhoto(file) {
  if (!PHOTO_TYPE.test(file.type) && !PHOTO_NAME.test(file.name)) return null;
  const bitmap = await createImageBitmap(file).catch((cause) => {
    throw new PhotoFormatError(`the browser cannot decode ${file.name}`, { cause });
  });
  try {
    return {
      photo: await scaleBitmap(bitmap, getMaxSidePixels(bitmap)),
      thumbnail: await scaleBitmap(bitmap, THUMBNAIL_SIDE_PIXELS),
    };
  } finally {
    bitmap.close();
  }
}

/** @param {ImageBitmap} bitmap */
function getMaxSidePixels({ width, height }) {
  const aspectRatio = Math.max(width / height, height / width);
  if (aspectRatio <= MAX_PHOTO_ASPECT_RATIO) return PHOTO_SIDE_PIXELS;
  return Math.min(
    PHOTO_SIDE_PIXELS * aspectRatio,
    Math.sqrt(MAX_CANVAS_PIXEL_COUNT * aspectRatio),
    MAX_CANVAS_SIDE_PIXELS,
  );
}

/**
 * @param {ImageBitmap} bitmap
 * @param {number} maxSidePixels
 * @returns {Promise<ScaledPhoto>}
 */
function scaleBitmap(bitmap, maxSidePixels) {
  const scale = Math.min(1, maxSidePixels / Math.max(bitmap.width, bitmap.height));
  const [width, height] = [bitmap.width, bitmap.height].map((side) => Math.max(1, Math.round(side * scale)));
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  // JPEG has no transparency, and would show it as black.
  context.fillStyle = "white";
  context.fillRect(0, 0, width, height);
  context.imageSmoothingQuality = "high";
  context.drawImage(bitmap, 0, 0, width, height);
  return new Promise((resolve, reject) =>
    canvas.toBlob(
      (blob) => (blob ? resolve({ blob, width, height }) : reject(new Error("the browser cannot encode the photo"))),
      "image/jpeg",
      JPEG_QUALITY,
    ),
  );
}

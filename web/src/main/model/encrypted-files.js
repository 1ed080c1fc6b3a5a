import { loadCryptoLibrary } from "./crypto-library.js";
import { InputError } from "./input-error.js";

/**
 * Returns the ciphertext of `blob`, and the properties of its EncryptedFile object except `url`.
 * @param {Blob} blob
 */
export async function encryptFile(blob) {
  const { Attachment } = await loadCryptoLibrary();
  const attachment = Attachment.encrypt(new Uint8Array(await blob.arrayBuffer()));
  try {
    return { blob: toBlob(attachment.encryptedData), encryption: JSON.parse(attachment.mediaEncryptionInfo ?? "") };
  } finally {
    attachment.free();
  }
}

/**
 * Throws InputError if the hash or the key in `encryption` does not fit.
 * @param {Blob} blob
 * @param {object} encryption an EncryptedFile object
 */
export async function decryptFile(blob, encryption) {
  const { Attachment, EncryptedAttachment } = await loadCryptoLibrary();
  const ciphertext = new Uint8Array(await blob.arrayBuffer());
  let attachment;
  try {
    attachment = new EncryptedAttachment(ciphertext, JSON.stringify(encryption));
    return toBlob(Attachment.decrypt(attachment));
  } catch {
    throw new InputError("fileUndecryptable");
  } finally {
    attachment?.free();
  }
}

/** @param {Uint8Array} bytes */
function toBlob(bytes) {
  return new Blob([/** @type {Uint8Array<ArrayBuffer>} */ (bytes)], { type: "application/octet-stream" });
}

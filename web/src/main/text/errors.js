/** @import { TextKey } from "./translate.js" */

import { ApiError } from "../model/api.js";
import { ENCRYPTION_FAILED_CODE, LIBRARY_MISSING_CODE } from "../model/crypto-library.js";
import { LostFileError } from "../model/file-storage.js";
import { InputError } from "../model/input-error.js";
import { NO_RECIPIENT_CODE } from "../model/key-exchange.js";
import { REDACTED_ORIGINAL_CODE, UNENCRYPTED_FILE_CODE } from "../model/outbox.js";
import { PhotoFormatError } from "../model/photos.js";
import { getText } from "./translate.js";

/** @type {Record<string, TextKey | undefined>} */
const KEYS_BY_ERROR_CODE = {
  M_INVALID_USERNAME: "invalidUserName",
  M_ROOM_IN_USE: "addressInUse",
  M_TOO_LARGE: "tooLarge",
  M_USER_IN_USE: "userNameInUse",
  M_WEAK_PASSWORD: "passwordTooShort",
  [ENCRYPTION_FAILED_CODE]: "encryptionFailed",
  [LIBRARY_MISSING_CODE]: "libraryMissing",
  [NO_RECIPIENT_CODE]: "noRecipientKeys",
  [REDACTED_ORIGINAL_CODE]: "originalRemoved",
  [UNENCRYPTED_FILE_CODE]: "fileNotEncrypted",
};

/** @type {Record<number, TextKey | undefined>} */
const KEYS_BY_STATUS = {
  0: "noConnection",
  400: "invalidRequest",
  403: "forbidden",
  404: "notFound",
  429: "serverBusy",
  502: "otherServerUnreachable",
  503: "serverNotReady",
  507: "diskFull",
};

/** These cover many causes, so the server's English text is offered as a detail. */
const GENERAL_KEYS = ["encryptionFailed", "invalidRequest", "forbidden", "notFound", "unexpectedError"];

/**
 * Returns a sentence in the user's language, and a technical detail, which may be empty.
 * @param {unknown} error
 */
export function describeError(error) {
  /** @type {TextKey} */
  let key = "unexpectedError";
  if (error instanceof InputError) key = error.textKey;
  if (error instanceof PhotoFormatError) key = "photoUnreadable";
  if (error instanceof LostFileError) key = "fileLost";
  if (error instanceof DOMException && error.name === "QuotaExceededError") key = "deviceFull";
  if (error instanceof ApiError) key = KEYS_BY_ERROR_CODE[error.body.errcode] ?? KEYS_BY_STATUS[error.status] ?? key;
  return {
    summary: getText(key, error instanceof InputError ? error.parameters : {}),
    detail: GENERAL_KEYS.includes(key) && error instanceof Error ? error.message : "",
  };
}

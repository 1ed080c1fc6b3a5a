import { ApiError, callApi } from "./api.js";

/** @typedef {typeof import("@matrix-org/matrix-sdk-crypto-wasm")} CryptoLibrary */

/** The version is that of package.json. Browsers keep these files across releases of the server. */
const LIBRARY_PATH = "/_weft/crypto/19.3.1/matrix_sdk_crypto_wasm_bg";

/** The error code of a failure of the library or its storage. */
export const ENCRYPTION_FAILED_CODE = "ORG.DUNMORE.WEFT_ENCRYPTION_FAILED";
/** The error code with which the page delays a message while its server does not serve the library. */
export const LIBRARY_MISSING_CODE = "ORG.DUNMORE.WEFT_LIBRARY_MISSING";

/** @type {Promise<CryptoLibrary> | undefined} */
let loading;
let attemptCount = 0;

/**
 * Downloads matrix-sdk-crypto-wasm (1.9 MB) at the first call, and at the next one after a failure. Throws only a
 * temporary ApiError, so that unsent messages and files stay queued.
 */
export function loadCryptoLibrary() {
  loading ??= instantiateLibrary().catch((error) => {
    loading = undefined;
    const failure = toEncryptionError(error);
    throw failure.isTemporary() ? failure : new ApiError(503, { errcode: LIBRARY_MISSING_CODE });
  });
  return loading;
}

/** @param {unknown} error */
export function toEncryptionError(error) {
  return error instanceof ApiError
    ? error
    : new ApiError(500, { errcode: ENCRYPTION_FAILED_CODE, error: String(error) });
}

/** Replaces the package's entry point, whose failed download cannot be repeated and has no timeout. */
async function instantiateLibrary() {
  // Without WebAssembly, this fails before the download.
  const { instantiate } = WebAssembly;
  const blob = await callApi("GET", `${LIBRARY_PATH}.wasm`, undefined, { returnsBlob: true, cache: "default" });
  // A page remembers a failed import by its URL, whereas the HTTP cache ignores the fragment.
  const bindings = await import(`${LIBRARY_PATH}.js#${attemptCount++}`).catch((error) => {
    throw error instanceof TypeError ? new ApiError(0, {}) : error;
  });
  const imports = { "./matrix_sdk_crypto_wasm_bg.js": bindings };
  const { instance } = await instantiate(await blob.arrayBuffer(), imports);
  bindings.__wbg_set_wasm(instance.exports);
  /** @type {() => void} */ (instance.exports.__wbindgen_start)();
  return bindings;
}

/**
 * The library frees each UserId that it is given in an array. An ID that it cannot parse has no devices, and must not
 * block the other users' keys.
 * @param {CryptoLibrary} library
 * @param {string[]} userIds
 */
export function toUserIds(library, userIds) {
  return userIds.flatMap((userId) => {
    try {
      return [new library.UserId(userId)];
    } catch {
      return [];
    }
  });
}

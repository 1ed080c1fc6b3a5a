import { ApiError, callApi } from "./api.js";

/** @typedef {typeof import("@matrix-org/matrix-sdk-crypto-wasm")} CryptoLibrary */

/** The version is that of package.json. Browsers keep these files across releases of the server. */
const LIBRARY_PATH = "/_weft/crypto/19.3.1/matrix_sdk_crypto_wasm_bg";

/** @type {Promise<CryptoLibrary> | undefined} */
let loading;
let attemptCount = 0;

/** Downloads matrix-sdk-crypto-wasm (1.9 MB) at the first call, and at the next one after a failure. */
export function loadCryptoLibrary() {
  loading ??= instantiateLibrary().catch((error) => {
    loading = undefined;
    throw error;
  });
  return loading;
}

/** Replaces the package's entry point, whose failed download cannot be repeated and has no timeout. */
async function instantiateLibrary() {
  const blob = await callApi("GET", `${LIBRARY_PATH}.wasm`, undefined, { returnsBlob: true, cache: "default" });
  // A page remembers a failed import by its URL, whereas the HTTP cache ignores the fragment.
  const bindings = await import(`${LIBRARY_PATH}.js#${attemptCount++}`).catch((error) => {
    throw error instanceof TypeError ? new ApiError(0, {}) : error;
  });
  const imports = { "./matrix_sdk_crypto_wasm_bg.js": bindings };
  const { instance } = await WebAssembly.instantiate(await blob.arrayBuffer(), imports);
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

// Certificates as docs/spec/identity.md defines them.
import { verify, X509Certificate } from "node:crypto";
import { isServerName } from "./identifiers.js";
import { ExportError } from "./report.js";
import { importPublicKey } from "./public-key.js";

/** @typedef {import("node:crypto").KeyObject} KeyObject */
/** @typedef {{key: string, name: string, generation: number}} Origin */

const MAX_CERTIFICATE_BYTES = 1024;
const SIGNATURE_HEADER = Buffer.from("300506032b6570034100", "hex");

/** @param {unknown} condition @param {string} message @returns {asserts condition} */
function requireValid(condition, message) {
  if (!condition) throw new ExportError("certificate", message);
}

/** @param {Buffer} der */
function parseCertificate(der) {
  requireValid(der.length <= MAX_CERTIFICATE_BYTES, `certificate has ${der.length} bytes`);
  let certificate;
  try {
    certificate = new X509Certificate(der);
  } catch (error) {
    throw new ExportError("certificate", `certificate is not X.509: ${error}`);
  }
  requireValid(certificate.publicKey.asymmetricKeyType === "ed25519", "certificate key is not Ed25519");
  const keyBytes = certificate.publicKey.export({ format: "der", type: "spki" }).subarray(-32);
  const publicKey = importPublicKey(keyBytes);
  requireValid(publicKey, "certificate key is non-canonical or has small order");
  return { certificate, publicKey, key: keyBytes.toString("latin1") };
}

/** @param {Buffer} der @param {KeyObject} rootKey */
function verifyRootSignature(der, rootKey) {
  const isShort = der.length - 3 < 256;
  const headerLength = isShort ? 3 : 4;
  const signedEnd = der.length - 64 - SIGNATURE_HEADER.length;
  requireValid(
    der.readUInt16BE(0) === (isShort ? 0x3081 : 0x3082) &&
      der.readUIntBE(2, headerLength - 2) === der.length - headerLength &&
      der.subarray(signedEnd, -64).equals(SIGNATURE_HEADER),
    "certificate is not exactly one DER SEQUENCE with an Ed25519 signature",
  );
  requireValid(
    verify(null, der.subarray(headerLength, signedEnd), rootKey, der.subarray(-64)),
    "certificate is not signed by the root key",
  );
}

/** The root and the server certificates of one run. Each distinct certificate is verified once. */
export class CertificateStore {
  /** @type {{base64: string, publicKey: KeyObject} | undefined} */
  #root;
  /** @type {Map<string, Origin>} */
  #originsByCertificate = new Map();
  /** @type {Map<string, Origin>} */
  originsByKey = new Map();

  /** @param {string} base64 */
  addRootCertificate(base64) {
    if (this.#root === undefined) {
      const der = Buffer.from(base64, "base64");
      const { publicKey } = parseCertificate(der);
      verifyRootSignature(der, publicKey);
      this.#root = { base64, publicKey };
    }
    requireValid(this.#root.base64 === base64, "root certificate differs from that of an earlier export");
  }

  /** @param {string} base64 */
  addServerCertificate(base64) {
    const verified = this.#originsByCertificate.get(base64);
    if (verified) return verified;
    requireValid(this.#root, "server certificate precedes the root certificate");
    const der = Buffer.from(base64, "base64");
    const { certificate, key } = parseCertificate(der);
    verifyRootSignature(der, this.#root.publicKey);
    const name = certificate.subject?.match(/^CN=(.*)$/)?.[1];
    requireValid(name && isServerName(name), `subject ${certificate.subject} is not one server name`);
    const generation = Number.parseInt(certificate.serialNumber, 16);
    requireValid(generation >= 1 && generation < 2 ** 31, `generation ${generation} of ${name} is out of range`);
    const origin = this.originsByKey.get(key) ?? { key, name, generation };
    requireValid(origin.name === name, `one key is certified for ${origin.name} and ${name}`);
    this.originsByKey.set(key, origin);
    this.#originsByCertificate.set(base64, origin);
    return origin;
  }
}
